package split_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// selector has the database with all the rows play the scan. As that does, it declines to group the doubles that equal others.
func (r *rig) selector(whole *duck.Conn) func([]split.Selection) ([]duck.Rows, error) {
	if !r.selects {
		return nil
	}
	return func(selections []split.Selection) ([]duck.Rows, error) {
		all, declined := make([]duck.Rows, len(selections)), false
		for i, s := range selections {
			err := whole.Texts(r.t.Context(), "SELECT COLUMNS(*)::VARCHAR FROM ("+s.SQL+")", nil, func(texts []*string) error {
				row := make([][]byte, len(texts))
				for i, text := range texts {
					if text != nil {
						row[i], declined = append([]byte{}, *text...), declined || *text == "0.0" || *text == "-0.0" || strings.HasSuffix(*text, "nan")
					}
				}
				return all[i].Add(row...)
			})
			if err != nil || declined {
				return nil, r.t.Context().Err()
			}
		}
		return all, nil
	}
}

func TestGeneratedQueriesGetFromSelectionsWhatOneDuckDBGives(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	// A star would take the columns that the scan cannot read, so those are left out. Queries that name one are passed over.
	tables := sqltest.Tables(*firstSeed, 600)
	for name, table := range newRig(t, tables).tables {
		var kept []string
		for _, column := range table.Columns {
			if scan.TypeOf(column.Type).Class != scan.Unknown {
				kept = append(kept, duck.Name(column.Name))
			}
		}
		tables[name] = fmt.Sprintf("SELECT %s FROM (%s)", strings.Join(kept, ", "), tables[name])
	}
	r, random := newRig(t, tables), rand.New(rand.NewPCG(*firstSeed, 2))
	r.selects = true
	queries := 0
	for range 15 * *seeds {
		q := sqltest.Generate(random)
		if _, _, _, err := r.run(q, random); err != nil {
			continue
		}
		queries++
		r.check(q, random)
		// The plan that this made must serve other values too.
		before, after, _ := strings.Cut(q.SQL, " WHERE ")
		if at := comparedDigit.FindStringIndex(after); at != nil {
			q.SQL = fmt.Sprintf("%s WHERE %s%c%s", before, after[:at[1]-1], after[at[1]-1]+1, after[at[1]:])
			r.check(q, random)
		}
	}
	if t.Logf("%d answers from selections, of %d queries", r.selected, queries); r.selected < queries/4 {
		t.Error("that is too few")
	}
}

func TestTwoSelectionsDoNotReadOneStream(t *testing.T) {
	r, random := newRig(t, map[string]string{"t": "SELECT i AS n FROM range(9) r(i)"}), rand.New(rand.NewPCG(1, 0))
	r.selects = true
	for _, step := range []struct {
		streams  []string
		sql      string
		selected int
	}{
		{nil, "SELECT n FROM t WHERE n > 2 AND n - 1 IN (SELECT n FROM t WHERE n < 5)", 1},
		{[]string{"t"}, "SELECT n FROM t WHERE n > 2 AND n - 1 IN (SELECT n FROM t WHERE n < 5)", 0},
		{[]string{"t"}, "SELECT n, count(*) FROM t WHERE n > 2 GROUP BY ROLLUP (n)", 1},
	} {
		table := *r.tables["t"]
		table.Streams, r.tables["t"], r.selected = step.streams, &table, 0
		r.check(sqltest.Query{SQL: step.sql}, random)
		if r.check(sqltest.Query{SQL: step.sql}, random); r.selected != step.selected {
			t.Errorf("%s, with the streams %q, was answered from selections %d times", step.sql, step.streams, r.selected)
		}
	}
}
