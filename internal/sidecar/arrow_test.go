package sidecar

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/query/columns"
)

func TestAnArrowReplySaysWhatItLacksOrIsAFailure(t *testing.T) {
	for _, c := range []struct{ key, value, want string }{
		{columns.Key, `{"result": null, "missing": ["2"], "progress": 7}`, "[2] 7 <nil>"},
		{"Tidemark", `{"result":null,"missing":["2"]}`, errNoMetadata.Error()},
		{columns.Key, `{"result":[{"n":1}]}`, errNoMetadata.Error()},
		{columns.Key, `{"result":null,"mising":["2"]}`, `"mising" is unknown`},
	} {
		stream := columns.AppendEnd(columns.AppendSchema(nil, nil, c.key, []byte(c.value)))
		r := request(1, 2)
		r.Payload = []byte(`{}`)
		a, err := engineAt(t, replying(t, replyHead+string(stream))).query(t.Context(), nil, r)
		if got := fmt.Sprint(a.Missing, a.Progress, err); !strings.Contains(got, c.want) || err == nil && !bytes.Equal(a.Body, stream) {
			t.Errorf("%s=%s: got %s, want %s", c.key, c.value, got, c.want)
		}
	}
}
