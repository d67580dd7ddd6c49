package router

import (
	"bytes"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/query/merge"
)

const usualBody = `{"table":"events","start":-5,"end":1799150400000,"partitions":[3, 0],"allow_partial":true,` +
	`"min_version":9007199254740991,"max_age_ms":10,"timeout_ms":20,"explain":false}` + "\n"

func TestTheUsualRequestIsRead(t *testing.T) {
	var q requestBody
	if q.decode([]byte(usualBody), false) != nil || q.Table != "events" || *q.Start != -5 || len(q.Partitions) != 2 {
		t.Fatalf("got %+v", q.RouteQuery)
	}
}

func FuzzWhatIsAcceptedMeansTheSameToEncodingJSON(f *testing.F) {
	for _, body := range []string{
		usualBody, `{"version":3,"segments":["a", "\"b"],"exclude_servers":[]}`, `{}`, `{"table":"a\u00e9\ud83d\ude00\n"}`, `{"table":"\ud83d"}`, "{\"table\":\"\xff\"}", `{"table":"a"} 1`, `{"table":"a"} {`,
		`{"start":01}`, `{"start":-}`, `{"start":-0}`, `{"start":1.0}`, `{"start":1e3}`, `{"start":9223372036854775808}`, `{"start":- 1}`,
		`{"min_version":21000000000000000000}`, `{"partitions":[1,]}`, `{"partitions":[1],"partitions":[]}`, `{"partitions":[4294967297]}`, `{"end":null}`,
		`{"payload": {"a":[1, "\u00e9"]} ,"merge":{"by":["a"]},"keys":["k"],"priority":"low","client":"c","by_id":true}`, `{"payload":null}`, `{"payload":[1,]}`,
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var quick, defined requestBody
		if quick.decode(body, true) != nil {
			return
		}
		if _, err := merge.Parse(quick.merge); quick.merge != nil && err != nil {
			return
		}
		if err := httpx.Strict(bytes.NewReader(body), &defined.RouteQuery); err != nil {
			t.Fatalf("accepted %q, which is invalid: %v", body, err)
		}
		if string(defined.Payload) == "null" {
			defined.Payload = nil
		}
		if diff := cmp.Diff(defined.RouteQuery, quick.RouteQuery, cmpopts.EquateEmpty(), cmpopts.IgnoreFields(client.Query{}, "Merge")); diff != "" {
			t.Fatalf("%q: %s", body, diff)
		}
	})
}
