package duck_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

// exportedAndAsText has each integer type's extremes, NULLs, and texts that are empty, short and long.
func exportedAndAsText(t *testing.T, rows int) (exported []byte, columns int, texts []string) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	sql := "SELECT [NULL, '', 'é', repeat('x', 200)][i % 4 + 1], i"
	for bits, kind := range map[int]string{8: "TINYINT", 16: "SMALLINT", 32: "INTEGER", 64: "BIGINT"} {
		most := uint64(1)<<(bits-1) - 1
		sql += fmt.Sprintf(", [NULL, 0, -1, %d, -%d][i %% 5 + 1]::%s, [0, NULL, %d][i %% 3 + 1]::U%[3]s", most, most+1, kind, 2*most+1)
	}
	sql += fmt.Sprintf(" FROM range(%d) t(i)", rows)
	var out bytes.Buffer
	testkit.Check(conn.Export(t.Context(), sql, &out))
	testkit.Check(conn.Texts(t.Context(), "SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM ("+sql+")", nil, func(row []*string) error {
		for _, value := range row {
			texts = append(texts, *value)
		}
		return nil
	}))
	return out.Bytes(), len(texts) / rows, texts
}

func takeAll(rows *duck.Rows, atOnce int) (texts []string) {
	for rows.Len() > 0 {
		for row := range rows.Take(atOnce) {
			for _, value := range row {
				if value == nil {
					value = []byte("NULL")
				}
				texts = append(texts, string(value))
			}
		}
	}
	return texts
}

func TestRowsGiveEachValueAsDuckDBWritesIt(t *testing.T) {
	exported, columns, want := exportedAndAsText(t, 5000)
	var adopted, added duck.Rows
	testkit.Check(adopted.Adopt(exported, columns))
	testkit.Check(adopted.Adopt(exported, columns))
	for row := range adopted.Take(5000) {
		testkit.Check(added.Add(row...))
	}
	for name, rows := range map[string]*duck.Rows{"adopted": &adopted, "added": &added} {
		if got := takeAll(rows, 777); !slices.Equal(got, want) {
			t.Errorf("the %s rows have %d values that begin %q, and should have %d that begin %q", name, len(got), got[:30], len(want), want[:30])
		}
	}
}

func TestDamagedRowsAreRefusedOrSafeToRead(t *testing.T) {
	exported, columns, _ := exportedAndAsText(t, 9)
	if err := new(duck.Rows).Adopt(exported, columns+1); !errors.Is(err, duck.ErrRows) {
		t.Errorf("with a column too few: %v", err)
	}
	for at := 1; at < len(exported); at++ {
		if err := new(duck.Rows).Adopt(exported[:at], columns); !errors.Is(err, duck.ErrRows) {
			t.Fatalf("cut at byte %d: %v", at, err)
		}
		for bit := range 8 {
			damaged, rows := slices.Clone(exported), new(duck.Rows)
			if damaged[at] ^= 1 << bit; rows.Adopt(damaged, columns) == nil {
				takeAll(rows, 100)
			}
		}
	}
}

func TestRowsAreRefusedPastTheirLimit(t *testing.T) {
	exported, columns, _ := exportedAndAsText(t, 5000)
	var rows duck.Rows
	var err error
	for given := 0; err == nil && given <= 256<<20; given += len(exported) {
		err = rows.Adopt(exported, columns)
	}
	if !errors.Is(err, duck.ErrTooLarge) {
		t.Errorf("with %d bytes: %v", rows.Bytes(), err)
	}
}
