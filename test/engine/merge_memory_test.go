package engine

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// sparse answers a payload of n with n rows that have only a key.
func sparse(w http.ResponseWriter, r *http.Request) {
	var query struct{ Payload int }
	_ = json.NewDecoder(r.Body).Decode(&query) // The test sends only numbers.
	rows := make([]string, query.Payload)
	for i := range rows {
		rows[i] = fmt.Sprintf(`{"k":%d}`, i)
	}
	fmt.Fprintf(w, `{"result":[%s]}`, strings.Join(rows, ","))
}

func TestAMergeIsRefusedForTheMemoryThatItReallyNeeds(t *testing.T) {
	c, version := startAnswering(t, sparse, "--query-memory", fmt.Sprint(12<<20))

	var sums []string
	for i := range 200 {
		sums = append(sums, fmt.Sprintf(`"s%d"`, i))
	}
	// Each row needs 3 KB of sums. 5,000 of them are a result of 55 KB, and 10,000 one of 110 KB.
	for rows, reason := range map[int]string{500: "", 5_000: "result_too_large", 10_000: "result_too_large"} {
		_, reply, err := post(t.Context(), c.Node("router:0").URL+"/v1/query", fmt.Sprintf(
			`{"table":"t","min_version":%d,"timeout_ms":60000,"payload":%d,"merge":{"by":["k"],"sum":[%s]}}`, version, rows, strings.Join(sums, ",")))
		clustertest.Must(t, err)
		var answer client.Answer
		clustertest.Must(t, json.Unmarshal([]byte(reply), &answer))
		if answer.Reason != reason || reason == "" && strings.Count(string(answer.Result), "{") != rows {
			t.Errorf("%d rows: got %.200s, want the reason %q", rows, reply, reason)
		}
	}
}

func TestATopHundredNeedsNoMemoryBeyondTheReplies(t *testing.T) {
	// A million rows are 13 MB, which the router reserves twice.
	c, version := startAnswering(t, sparse, "--query-memory", fmt.Sprint(28<<20))
	router := client.Router{URL: c.Node("router:0").URL, HTTP: c.HTTP()}
	q := client.Query{
		Table: "t", MinVersion: version, TimeoutMS: 60_000,
		Payload: json.RawMessage("1000000"), Merge: &client.Merge{Order: []string{"-k"}, Limit: 100},
	}
	answer, err := router.Query(t.Context(), q)
	clustertest.Must(t, err)
	if top := string(answer.Result); !strings.HasPrefix(top, `[{"k":999999},`) || !strings.HasSuffix(top, `,{"k":999900}]`) {
		t.Errorf("got %.2000s", top)
	}

	q.Merge.Limit = 0
	if _, err := router.Query(t.Context(), q); err == nil || !strings.Contains(err.Error(), "bytes of memory for queries") {
		t.Errorf("with no limit: got %v", err)
	}
}
