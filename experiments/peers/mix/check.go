package mix

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// Is reports whether text, as JSON or PostgreSQL's protocol would carry it, is a value of an answer. Nil is NULL.
// A float may be off by one part in a billion, since its sum depends on the order of the rows.
func Is(value any, text []byte) bool {
	if value == nil || text == nil {
		return value == nil && text == nil
	}
	var room [32]byte
	switch value := value.(type) {
	case int64:
		return string(strconv.AppendInt(room[:0], value, 10)) == string(text)
	case float64:
		got, err := strconv.ParseFloat(string(text), 64)
		return err == nil && math.Abs(got-value) <= 1e-9*max(math.Abs(value), 1)
	case time.Time:
		return string(value.AppendFormat(room[:0], "2006-01-02 15:04:05.999")) == string(text)
	}
	return value == string(text)
}

// Check returns an error unless rows are the answer.
func (a Answer) Check(rows [][][]byte) error {
	if len(rows) != len(a) {
		return fmt.Errorf("%d rows in place of %d", len(rows), len(a))
	}
	for i, want := range a {
		same := len(rows[i]) == len(want)
		for j := 0; same && j < len(want); j++ {
			same = Is(want[j], rows[i][j])
		}
		if !same {
			return fmt.Errorf("row %d is %q in place of %v", i, rows[i], want)
		}
	}
	return nil
}
