package main

import (
	"fmt"
	"testing"
)

// This bug is open, so the test expects it. This module cannot import Tidemark's testkit.
func TestAQualifiedNameIsNotTakenForAnAlias(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10 AS price`)))
	for _, form := range []struct{ statement, alias string }{
		{`SELECT count(*) AS %s FROM t WHERE t.price > 1`, "t"},
		{`WITH c AS (SELECT count(*) AS n FROM t), d AS (SELECT c.n FROM c) SELECT sum(n) AS %s, max(n) AS most FROM d`, "n"},
	} {
		if _, err := ask(t.Context(), e, fmt.Sprintf(form.statement, "other"), 3); err != nil {
			t.Fatalf("%s, with another alias: %v", form.statement, err)
		}
		if got, err := ask(t.Context(), e, fmt.Sprintf(form.statement, form.alias), 3); !rejected(err) {
			t.Fatalf("a known bug did not show: got %s, %v. If it is fixed, assert the promise here, and take it out of the README's known issues.", got.Body, err)
		}
	}
	t.Log("expected failure: sound statements with qualified names are refused")
}
