package split_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

func TestAFunctionThatMayRaiseAnErrorIsAnswered(t *testing.T) {
	r := cornersRig(t)
	r.checkAll(
		"SELECT json_group_object(i, -i) ->> '$.7' FROM odd",
		"SELECT i % 9, list_sort(json_keys(json_group_object(i, zero))) FROM odd GROUP BY ALL",
		"SELECT count(*) FROM odd WHERE assert_true(i >= 0) IS NULL",
		"SELECT sum(CASE WHEN i < 0 THEN error('negative') ELSE i END) FROM odd",
		"FROM (SELECT if(i < 0, error('negative'), i) FROM odd)",
	)
	for sql, want := range map[string]string{
		"SELECT json_group_object(nullif(i, 7), i) FROM odd":          "key cannot be NULL",
		"SELECT sum(if(i = 7, error('seven'), i)) FROM odd":           "seven",
		"SELECT i FROM odd WHERE assert_true(i < 9, 'large') IS NULL": "large",
	} {
		if _, _, _, err := r.run(sqltest.Query{SQL: sql}, seeded()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}
