package sidecar

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf8"
)

func FuzzAStreamedReplyIsJudgedAsAWholeOneIs(f *testing.F) {
	for _, seed := range []string{
		`{"result": [1, "a,}:"] , "missing": ["2"], "took": 3}`, `{"info":{"result":1},"res\u0075lt":17,"progress":5}`, `{"info":"result","result":[]}`,
		`{}`, ``, `{"result":[1,2`, `{"result":1`, `{"result":1}{`, `{"result":[].5}`, `{"result":[1],"result":[2]}`, `{"result":[1],"error":"late"}`,
		`{"result" [1]}`, `["result",1]`, `{"result":NaN}`, "{\"result\":\"\xe9\"}", `{"result":{"a":{}}}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		want, wantErr := readResult(reply, request(1, 2))
		var sink bytes.Buffer
		var got answer
		rest, err := passResult(iotest.OneByteReader(bytes.NewReader(reply)), &sink)
		if err == nil {
			got, err = readResult(rest, request(1, 2))
		}
		body := cmp.Or(sink.String(), "null")
		switch {
		case err != nil && (wantErr != nil || !utf8.Valid(reply)):
		case err != nil || wantErr != nil:
			t.Fatalf("%q: got %v, want %v", reply, err, wantErr)
		case body != string(want.Body) || !slices.Equal(got.Missing, want.Missing) || got.Progress != want.Progress:
			t.Fatalf("%q: got %s and %+v, want %+v", reply, body, got, want)
		}
	})
}
