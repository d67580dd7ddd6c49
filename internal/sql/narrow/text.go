package narrow

// This file writes values as DuckDB's cast to VARCHAR does.

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
)

const clock = "2006-01-02 15:04:05.999999"

// format appends to room, or returns nil for NULL. It reports false for a value that only DuckDB can write, or refuse.
func (o *output) format(room []byte, value *cell, zone *scan.Zone) (_ []byte, sure bool) {
	n, fits := value.n.Int64()
	switch {
	case value.isNull, value.fails:
		return nil, value.isNull
	case o.kind.Class != scan.Instant:
		return value.format(room, o.kind), fits || !o.fitsBigint
	}
	local, known := zone.Local(n)
	layout := clock + "-07"
	if (local-n)%scan.Hour != 0 {
		layout = clock + "-07:00"
	}
	if local == n {
		return time.UnixMicro(n).UTC().AppendFormat(room, layout), known
	}
	return time.UnixMicro(n).In(time.FixedZone("", int((local-n)/scan.Second))).AppendFormat(room, layout), known
}

func (a *cell) format(room []byte, t scan.Type) []byte {
	switch n := int64(a.n.Low); t.Class {
	case scan.Text:
		return append(room, a.text...)
	case scan.Boolean:
		return strconv.AppendBool(room, n != 0)
	case scan.Double:
		return append(room, floatText(a.float)...)
	case scan.Date:
		return time.UnixMicro(n*scan.Day).UTC().AppendFormat(room, time.DateOnly)
	case scan.Timestamp:
		return time.UnixMicro(n).UTC().AppendFormat(room, clock)
	}
	if n, fits := a.n.Int64(); fits && t.Scale == 0 {
		return duck.AppendInt(room, n)
	}
	if t.Scale == 0 {
		return append(room, a.n.String()...)
	}
	return append(room, decimalText(a.n, t)...)
}

func decimalText(n scan.Int128, t scan.Type) string {
	digits, negative := strings.CutPrefix(n.String(), "-")
	// A type with no digits before its point gets no zero there.
	digits = strings.Repeat("0", max(0, min(t.Scale+1, t.Digits)-len(digits))) + digits
	text := digits[:len(digits)-t.Scale] + "." + digits[len(digits)-t.Scale:]
	if negative {
		return "-" + text
	}
	return text
}

func floatText(f float64) string {
	switch {
	case math.Signbit(f):
		return "-" + floatText(math.Abs(f))
	case math.IsNaN(f):
		return "nan"
	case math.IsInf(f, 0):
		return "inf"
	case f >= 1e16, 0 < f && f < 1e-4:
		return strconv.FormatFloat(f, 'e', -1, 64)
	case f == math.Trunc(f):
		return strconv.FormatFloat(f, 'f', -1, 64) + ".0"
	}
	return strconv.FormatFloat(f, 'f', -1, 64)
}
