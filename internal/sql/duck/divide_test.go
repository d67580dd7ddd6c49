package duck_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestMain(m *testing.M) {
	duck.WorkFromMain()
	m.Run()
}

func TestAWorkerDividesOnDuckDBsOwnThreads(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Apart: true, Cores: 4}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // The fault is a wait with no end.
	defer cancel()
	testkit.Check(conn.Exec(ctx, "CREATE TEMP TABLE numbers AS FROM range(500000)"))
	testkit.Check(conn.OnAllCores(ctx, func() error {
		row, err := conn.Row(ctx, "SELECT sum(tidemark_quotient(range, 2, 0, 0))::BIGINT::VARCHAR FROM numbers")
		if err == nil && row[0] != "62499875000" {
			t.Errorf("the sum is %s", row[0])
		}
		return err
	}))
}

func TestDivisionTakesEveryWidthAndChecksItsArguments(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	for sql, want := range map[string]string{
		"tidemark_quotient(-4::SMALLINT, 3::DECIMAL(9, 1), 1, 0)":                                     "-1.333333333333333300",
		"tidemark_quotient(-4::HUGEINT, -3::DECIMAL(18, 1), 1, 0)":                                    "1.333333333333333300",
		"count(tidemark_quotient(nullif(range % 3, 0), nullif(range % 5, 0), 0, 0)) FROM range(6000)": "3200",
		// A filter that is slow, and that few rows fail, must still come before the division that it guards.
		"count(*) FROM range(300000) WHERE md5((range % 1000)::TEXT) <> md5('0') AND tidemark_quotient(1, range % 1000, 0, 0) = 1": "300",
		"count(p.low) FROM (SELECT tidemark_formula_in_parts(0, 0, 115, nullif(range % 3, 0) * -5, 3) AS p FROM range(6000))":      "4000",
		"sum(tidemark_formula_in_parts(0, 0, 115, nullif(range % 3, 0) * -5, 3).whole) FROM range(6000)":                           "-8000",
		"count(DISTINCT tidemark_formula_as_key(0, 0, 115, nullif(range % 30, 0), 7)) FROM range(6000)":                            "29",

		"tidemark_formula_as_key(0, 0, 115, 1, 0)":   "division by zero",
		"tidemark_formula(3, 0, 6, 1, 0, 0, 110)":    "do not match",
		"tidemark_formula(3, 0, 6, 1, 0, 0)":         "do not match",
		"tidemark_quotient(1, 0, 0, 0)":              "division by zero",
		"tidemark_quotient('a', [1], 0, 0)":          "other types",
		"tidemark_formula(3, 0, 11514, 1, 3.0, -3)":  "-999",
		"tidemark_formula(3, 0, 1151, 1, 3)":         "do not match",
		"tidemark_formula(3, 0)":                     "do not match",
		"tidemark_formula(39, 0, 115, 1, 3)":         "out of range",
		"tidemark_quotient(1, 3, -1, 0)":             "out of range",
		"tidemark_deviation(1, 1, 0, 0, 1, 0, 1)":    "division by zero",
		"tidemark_deviation(-2, 9.5, 1, 0, 1, 0, 1)": "0.000000000000000000",
	} {
		row, err := conn.Row(t.Context(), "SELECT COLUMNS(*)::VARCHAR FROM (SELECT "+sql+")")
		if err != nil && !strings.Contains(err.Error(), want) || err == nil && row[0] != want {
			t.Errorf("%s gives %q and %v, want %s", sql, row, err, want)
		}
	}
}
