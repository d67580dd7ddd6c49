package mix

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

func TestAFifthOfTheKindsNeedDuckDB(t *testing.T) {
	weight, hard := 0, 0
	for _, k := range Kinds {
		weight += k.Weight
		if k.Class == DuckDB {
			hard++
		}
	}
	if len(Kinds) != 35 || hard != 7 || weight != 100 {
		t.Errorf("%d kinds, %d for DuckDB, weighing %d", len(Kinds), hard, weight)
	}
}

func TestAnswersAreThoseOfOnePlainDuckDB(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	data, other := Generate(1, 200_000), Generate(2, 200_000)
	for _, order := range []Order{Sorted, Shuffled} {
		lake := t.TempDir()
		must(data.Write(lake, order))
		db, err := duck.Open(duck.Config{Memory: 1 << 30, Dir: lake})
		must(err)
		defer db.Close()
		conn, err := db.Connect()
		must(err)
		defer conn.Close()
		must(conn.Exec(t.Context(), "CREATE TABLE events AS FROM "+duck.Text(lake+"/events/*.parquet")))
		for i, k := range Kinds {
			told := false
			for variant, q := range Draw(uint64(i), []*Kind{k}, 25) {
				var rows [][][]byte
				sql := q.SQL(variant * 41_661)
				must(conn.Texts(t.Context(), "SELECT COLUMNS(*)::VARCHAR FROM ("+sql+")", nil, func(row []*string) error {
					texts := make([][]byte, len(row))
					for j, value := range row {
						if value != nil {
							texts[j] = []byte(*value)
						}
					}
					rows = append(rows, texts)
					return nil
				}))
				want, _ := data.Answer(&q)
				if err := want.Check(rows); err != nil {
					t.Fatalf("%s: %v", sql, err)
				}
				wrong, _ := other.Answer(&q)
				told = told || wrong.Check(rows) != nil
			}
			if !told {
				t.Errorf("no query of kind %s tells the data from another seed's", k.Name)
			}
		}
	}
}
