package tally

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// Refusals has the queries that were refused for a full server, by that server and then by their table.
type Refusals map[string]map[string]Refused

// Refused is so many queries, which were due from one second of the run to another.
type Refused struct {
	Count int `json:"count"`
	First int `json:"first"`
	Last  int `json:"last"`
}

func (r Refused) plus(more Refused) Refused {
	if r.Count == 0 {
		return more
	}
	return Refused{r.Count + more.Count, min(r.First, more.First), max(r.Last, more.Last)}
}

// Add counts a query if its answer names a full server.
func (rs *Refusals) Add(x *recording.Exchange) {
	named, _, full := strings.Cut(x.Answer.Error, " is full")
	if server, isServer := strings.CutPrefix(named, "server "); full && isServer {
		second := int(x.Due / recording.Second)
		rs.add(server, x.Query.Table, Refused{1, second, second})
	}
}

func (rs *Refusals) add(outer, inner string, more Refused) {
	if *rs == nil {
		*rs = Refusals{}
	}
	if (*rs)[outer] == nil {
		(*rs)[outer] = map[string]Refused{}
	}
	(*rs)[outer][inner] = (*rs)[outer][inner].plus(more)
}

func (w *Whole) printRefusals(out io.Writer) {
	var byServer, byTable Refusals
	for _, s := range w.all {
		for server, tables := range s.Refusals {
			for table, refused := range tables {
				byServer.add(server, table, refused)
				byTable.add(table, server, refused)
			}
		}
	}
	byServer.print(out, "full server", "table")
	byTable.print(out, "table", "full server")
}

// print has a line for each of the outer keys that count most, with the inner key that counts most for it.
func (rs Refusals) print(out io.Writer, outer, inner string) {
	if len(rs) == 0 {
		return
	}
	totals := map[string]Refused{}
	for name, parts := range rs {
		for _, part := range parts {
			totals[name] = totals[name].plus(part)
		}
	}
	fmt.Fprintf(out, "Refusals by %s, of %d\tqueries\tfirst second\tlast\t%ss\tmost by\tqueries\n", outer, len(rs), inner)
	for _, name := range mostFirst(totals)[:min(len(rs), examplesShown)] {
		total, most := totals[name], mostFirst(rs[name])[0]
		fmt.Fprintf(out, "%s\t%d\t%d\t%d\t%d\t%s\t%d\n", name, total.Count, total.First, total.Last, len(rs[name]), most, rs[name][most].Count)
	}
	fmt.Fprintln(out)
}

func mostFirst(counts map[string]Refused) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b].Count-counts[a].Count, cmp.Compare(a, b)) })
}
