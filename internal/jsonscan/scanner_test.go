package jsonscan

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/go-faster/jx"
)

func checkInSteps(text []byte, step int) error {
	var s Scanner
	for part := range slices.Chunk(text, step) {
		if err := s.Check(part, false); err != nil {
			return err
		}
	}
	return s.Check(nil, true)
}

func FuzzAgreesWithEncodingJSONWhereverItIsCut(f *testing.F) {
	for _, seed := range []string{
		``, ` `, `0`, `-0.5e+10 `, `01`, `1.`, `1e`, `-`, `1.2.3`, `1e2e3`, `true`, `tru`, `nulll`, `[]`, `[1,]`, `[,1]`, `[1 2]`, `{}`, `[}`, `{"a":1,}`, `{"a" 1}`, `{1:2}`,
		`{"a" : [1, {"b":null}], "a long key of many bytes":"é☃😀\u00e9\n"}`, `"\u12g4"`, `"\x"`, "\"a long text\nwith a break\"", "\"\xff\"", "\"\xe2\x98\"", `1],"status":"complete"`, `{}{}`,
		strings.Repeat("[", mostDepth) + strings.Repeat("]", mostDepth), strings.Repeat("[", mostDepth+1) + strings.Repeat("]", mostDepth+1),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		valid := json.Valid(text) && utf8.Valid(text)
		for _, step := range []int{1, 2, 3, 11, len(text) + 1} {
			if err := checkInSteps(text, step); (err == nil) != valid {
				t.Fatalf("%.200q in steps of %d: got %v, though valid is %v", text, step, err, valid)
			}
		}
		if valid {
			var s Scanner
			want := len(bytes.TrimRight(text, " \t\r\n"))
			if n, err := s.Scan(slices.Concat(text, []byte(`,"next":1}`))); n != want || err != nil || !s.Done() {
				t.Fatalf("%.200q ends after %d bytes (%v), want %d", text, n, err, want)
			}
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	const row = `{"time":1799236801234,"level":"info","host":"web-017.eu-west","status":200,"ms":12.75,"path":"/api/v2/orders/1234567","message":"the request was served from the nearest cache in good time"},`
	rows := []byte("[" + strings.Repeat(row, 20_000) + "null]")
	for name, valid := range map[string]func() bool{
		"scanner": func() bool { return new(Scanner).Check(rows, true) == nil },
		"jx":      func() bool { return utf8.Valid(rows) && jx.Valid(rows) },
		"json":    func() bool { return utf8.Valid(rows) && json.Valid(rows) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(rows)))
			for b.Loop() {
				if !valid() {
					b.Fatal("the rows were refused")
				}
			}
		})
	}
}
