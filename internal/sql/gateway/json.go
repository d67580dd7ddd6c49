package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// isJSON reports whether DuckDB's text of a type is JSON, but for numbers that are not finite.
func isJSON(kind string) bool {
	return split.IsNested(kind) || schema.IsInteger(kind) || strings.HasPrefix(kind, "DECIMAL") ||
		slices.Contains([]string{"BOOLEAN", "HUGEINT", "UHUGEINT", "BIGNUM", "FLOAT", "DOUBLE"}, kind)
}

// checkJSON finds any value that would spoil a reply, before its first byte is sent. Only a nested one can.
func checkJSON(columns []duck.Column, rows duck.Rows) error {
	if !slices.ContainsFunc(columns, func(c duck.Column) bool { return split.IsNested(c.Type) }) {
		return nil
	}
	for row := range rows.All() {
		for i, value := range row {
			if value != nil && isJSON(columns[i].Type) && !json.Valid([]byte(StrictJSON(string(value)))) {
				return fmt.Errorf("column %.100q has a value that cannot be sent as JSON, so cast it to text", columns[i].Name)
			}
		}
	}
	return nil
}

// A long answer is written in pieces of about pieceRows, of which piecesAtOnce are made side by side.
const pieceRows, piecesAtOnce = 8192, 4

// writeRows appends an answer's rows to text, with commas between them. It writes all but the last piece, and returns that.
func writeRows(w io.Writer, text []byte, a *Answer) (rest []byte, _ error) {
	appenders := make([]duck.Appender, len(a.Columns))
	for i, column := range a.Columns {
		appenders[i] = appenderOf(column.Type)
	}
	if a.Rows.Bytes() > wideRow*max(a.Rows.Len(), pieceRows/8) {
		return writeWideRows(w, text, &a.Rows, appenders)
	}
	if a.Rows.Len() <= pieceRows {
		return a.Rows.AppendArrays(text, appenders), nil
	}
	var making []chan []byte
	begin := func(text []byte) {
		rows, made := a.Rows.Cut(pieceRows), make(chan []byte, 1)
		making = append(making, made)
		go func() { made <- rows.AppendArrays(text, appenders) }()
	}
	begin(text)
	for spare := []byte(nil); ; spare = text[:0] {
		for ; a.Rows.Len() > 0 && len(making) < piecesAtOnce; spare = nil {
			begin(append(spare, ','))
		}
		if text, making = <-making[0], making[1:]; len(making) == 0 {
			return text, nil
		}
		if _, err := w.Write(text); err != nil {
			return nil, err
		}
	}
}

// Pieces of rows that are wider than this would be large, since JSON can take six times their memory.
const wideRow = 1 << 10

// writeWideRows is writeRows, with pieces that go by their bytes.
func writeWideRows(w io.Writer, text []byte, rows *duck.Rows, appenders []duck.Appender) (rest []byte, _ error) {
	opener := "["
	for row := range rows.Take(rows.Len()) {
		text, opener = append(text, opener...), ",["
		for i, value := range row {
			if i > 0 {
				text = append(text, ',')
			}
			if value == nil {
				text = append(text, "null"...)
			} else {
				text = appenders[i](text, value)
			}
		}
		if text = append(text, ']'); len(text) >= 256<<10 {
			if _, err := w.Write(text); err != nil {
				return nil, err
			}
			text = text[:0]
		}
	}
	return text, nil
}

func appenderOf(kind string) duck.Appender {
	switch {
	case schema.IsInteger(kind), kind == "HUGEINT":
		return func(text, value []byte) []byte { return append(text, value...) }
	case isJSON(kind):
		return func(text, value []byte) []byte { return append(text, StrictJSON(string(value))...) }
	}
	return appendString
}

func appendString(text, value []byte) []byte {
	for _, c := range value {
		if c < ' ' || c == '"' || c == '\\' {
			w := jx.Writer{Buf: text} // It is allocated, so plain texts do without.
			w.ByteStr(value)
			return w.Buf
		}
	}
	return append(append(append(text, '"'), value...), '"')
}

// writeAnswer sends a complete answer. The rows are not made into one text first, so the client reads while they are written.
func writeAnswer(w http.ResponseWriter, head reply, a *Answer) {
	text, _ := json.Marshal(head) // It has only texts and integers.
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	text, err := writeRows(w, append(text[:len(text)-1], `,"rows":[`...), a)
	if err != nil {
		return // The client has gone.
	}
	text = append(text, "]}\n"...)
	w.Header().Set("Content-Length", strconv.Itoa(len(text))) // It counts only if nothing has been written yet.
	_, _ = w.Write(text)
}

var stringOrWord = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|(?i:-?nan|-?inf(?:inity)?)`)

// StrictJSON makes strings of NaN and Infinity, for which JSON has no words.
func StrictJSON(text string) string {
	// A DECIMAL with no digits before its point is written without the zero.
	if digits, found := strings.CutPrefix(strings.TrimPrefix(text, "-"), "."); found {
		return text[:len(text)-len(digits)-1] + "0." + digits
	}
	if !strings.ContainsAny(text, "nN") {
		return text
	}
	return stringOrWord.ReplaceAllStringFunc(text, func(found string) string {
		switch {
		case found[0] == '"':
			return found
		case strings.ContainsAny(found, "aA"):
			return `"NaN"`
		case found[0] == '-':
			return `"-Infinity"`
		}
		return `"Infinity"`
	})
}
