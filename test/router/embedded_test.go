package router_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/router"
)

// countRows adds up the stubs' rows, unless the query's merge field names a way to go wrong, or is for the stock merge.
func countRows(dst []byte, query router.Query, results [][]byte) ([]byte, error) {
	switch string(query.Merge) {
	case `{"by":["error"]}`:
		return nil, errors.New("no such merge")
	case `{"by":["panic"]}`:
		panic("as asked")
	case `{"by":["forge"]}`:
		return append(dst, `1,"status":"forged"`...), nil
	case `{"by":["ignore dst"]}`:
		return []byte("123456789012345"), nil
	}
	if len(query.Merge) > 0 {
		return router.StockMerge(dst, query, results)
	}
	total := 0
	for _, result := range results {
		var rows []stubRow
		if err := json.Unmarshal(result, &rows); err != nil {
			return nil, err
		}
		total += rows[0].Rows
	}
	return strconv.AppendInt(dst, int64(total), 10), nil
}

func TestAProgramOnPackageRouterMergesInItsOwnWay(t *testing.T) {
	overThreeServers(t, func(t *testing.T, c *cluster.Cluster) {
		cfg := router.Config{Merge: countRows, Memory: 32 << 20}
		if certs := c.Manifest().Certs; certs != "" {
			cfg.TLSDir = filepath.Join(certs, "node")
		}
		r := embed(t, c, cfg)
		askEmbedded := func(q client.Query) result {
			answer, err := (&client.Router{URL: r.URL(), HTTP: c.HTTP()}).Query(t.Context(), q)
			return result{answer, err}
		}

		for _, pad := range []int{0, 1 << 20} { // on the loop, and beside it
			q := withPayload(`{"pad":%d}`, pad)
			if got := askEmbedded(q).covers(t, onThreeServers); string(got.Result) != "30" || got.Results != nil {
				t.Errorf("got the result %.100s, and %d results", got.Result, len(got.Results))
			}
			q.Merge = &client.Merge{Sum: []string{"rows"}}
			if got := askEmbedded(q).covers(t, onThreeServers); string(got.Result) != `[{"rows":30}]` {
				t.Errorf("the stock merge gave %.100s", got.Result)
			}
			q.Merge = &client.Merge{By: []string{"error"}}
			if got := askEmbedded(q).refused(t, http.StatusUnprocessableEntity, "rejected"); got.Error != "no such merge" {
				t.Errorf("got %q", got.Error)
			}
			for _, fault := range []string{"panic", "forge", "ignore dst"} {
				q.Merge.By[0] = fault
				askEmbedded(q).refused(t, http.StatusBadGateway, "bad_result")
			}
		}

		// These sums need 80 MB, which the stock merge must ask the router for.
		q := withPayload(`{"buckets":10000}`)
		q.Merge = &client.Merge{By: []string{"bucket"}, Sum: []string{"rows", "segments"}}
		askEmbedded(q).covers(t, onThreeServers)
		for i := range 200 {
			q.Merge.Sum = append(q.Merge.Sum, fmt.Sprint("s", i))
		}
		askEmbedded(q).refused(t, http.StatusUnprocessableEntity, "result_too_large")
	})
}
