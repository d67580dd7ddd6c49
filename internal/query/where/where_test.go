package where_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestConditionsIncludeTheirEnds(t *testing.T) {
	segment := testkit.Must(bounds.NewSet("n,s", []bounds.Range{bounds.Numbers(5, 1<<53), bounds.Texts("b", "é")}))
	for text, ruledOut := range map[string]bool{
		`"n","max":5`: false, `"n","max":4.999`: true, `"n","min":9007199254740993`: false, `"n","min":1e999`: true, `"n","min":-1e999`: false,
		`"n","in":[1,4]`: true, `"n","in":[1,7]`: false, `"n","max":"4"`: false, `"other","max":0`: false,
		`"s","min":"\u00e9"`: false, `"s","min":"éa"`: true, `"s","max":"a"`: true, `"s","min":"a","max":"b"`: false, `"s","in":["","a"]`: true,
	} {
		got, err := where.Parse([]byte(`[{"column":` + text + `}]`))
		if err != nil || segment.RulesOut(got) != ruledOut {
			t.Errorf("%s: want ruled out to be %v: %v", text, ruledOut, err)
		}
	}
}

func TestAFaultyConditionIsRefusedWithItsCause(t *testing.T) {
	for text, cause := range map[string]string{
		`{"n":1}`: "array", `[1]`: "object", `[{"min":1}]`: "column is required", `[{"column":"n"}]`: "give min",
		`[{"column":"n","min":1,"in":[1]}]`: "give min", `[{"column":"n","in":[]}]`: "no value", `[{"column":"n","in":[1,null]}]`: "number or a string",
		`[{"column":"n","in":[1,"1"]}]`: "all numbers", `[{"column":"n","min":1,"max":"2"}]`: "all numbers", `[{"column":"n","min":2,"max":1}]`: "above",
		`[{"column":"n","min":1,"min":2}]`: "twice", `[{"column":"n","eq":1}]`: "only column",
		`[{"column":"n","in":[` + strings.Repeat("1,", where.MaxValues) + `1]}]`: "limit",
	} {
		if _, err := where.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.60s: got %v, want %q", text, err, cause)
		}
	}
}
