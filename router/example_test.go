package router_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"

	"github.com/tidemark/tidemark/router"
)

// This router's servers each return their highest scores, and it keeps the ten highest of all.
func Example() {
	topTen := func(dst []byte, _ router.Query, results [][]byte) ([]byte, error) {
		all := []float64{}
		for _, result := range results {
			var scores []float64
			if err := json.Unmarshal(result, &scores); err != nil {
				return nil, err
			}
			all = append(all, scores...)
		}
		slices.Sort(all)
		slices.Reverse(all)
		top, err := json.Marshal(all[:min(len(all), 10)])
		return append(dst, top...), err
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	err := router.Run(ctx, router.Config{
		Name: "router-1", Identity: "the store's identity", Stores: []string{"http://127.0.0.1:7300"},
		Dir:   "/var/lib/scores-router",
		Loops: router.Tune(0),
		Merge: topTen,
	})
	if err != nil {
		log.Print(err)
	}
}

// This merge turns a total and a count into an average. A router would take it as Config.Merge.
func ExampleStockMerge() {
	average := func(dst []byte, query router.Query, results [][]byte) ([]byte, error) {
		merged, err := router.StockMerge(nil, query, results)
		if err != nil {
			return nil, err
		}
		var rows []struct {
			Page     string
			Total, N float64
		}
		if err := json.Unmarshal(merged, &rows); err != nil {
			return nil, err
		}
		averages := map[string]float64{}
		for _, row := range rows {
			if row.N > 0 {
				averages[row.Page] = row.Total / row.N
			}
		}
		text, err := json.Marshal(averages)
		return append(dst, text...), err
	}

	result, err := average(nil, router.Query{Merge: []byte(`{"by":["page"],"sum":["total","n"]}`)}, [][]byte{
		[]byte(`[{"page":"/a","total":30,"n":1},{"page":"/b","total":5,"n":2}]`),
		[]byte(`[{"page":"/a","total":10,"n":3}]`),
	})
	fmt.Println(string(result), err)
	// Output: {"/a":10,"/b":2.5} <nil>
}
