package order

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestUnlikeColumnsNeedNoFieldThatTheLastReleaseLacks(t *testing.T) {
	columns := []duck.Column{{Name: "a", Type: "INT"}, {Name: "B\n", Type: "VARCHAR"}}
	sent := Order{DuckDB: "v", SQL: "SELECT 1", Share: schema.Table{Columns: columns, Unlike: []string{"b\n"}}}
	payload := testkit.Must(json.Marshal(sent))
	want := `{"duckdb":"v","part":"-- unlike [1]\nSELECT 1","share":{"columns":[{"name":"a","type":"INT"},{"name":"B\n","type":"VARCHAR"}]},"start":0,"end":0}`
	if string(payload) != want {
		t.Errorf("got %s", payload)
	}
	if got, err := Parse(payload); err != nil || got.SQL != sent.SQL || !slices.Equal(got.Share.Unlike, sent.Share.Unlike) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnOrderWithAnUnlikeColumnThatItLacksIsRefused(t *testing.T) {
	for _, places := range []string{"[0]", "[-1]", "x"} {
		if _, err := Parse([]byte(`{"part":"-- unlike ` + places + `\nSELECT 1"}`)); err == nil {
			t.Errorf("%s was accepted", places)
		}
	}
}

func TestAJoinedTableKeepsItsUnlikeColumns(t *testing.T) {
	columns := []duck.Column{{Name: "a", Type: schema.Instant}, {Name: "b", Type: schema.Instant}}
	sent := Order{Share: schema.Table{Columns: columns, Unlike: []string{"b"}}, Joined: []Joined{
		{Schema: schema.Table{Columns: columns}}, {Schema: schema.Table{Columns: columns, Unlike: []string{"a"}}},
	}}
	if got, err := Parse(testkit.Must(json.Marshal(sent))); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
}
