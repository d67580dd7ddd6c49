package merge

import (
	"strings"
	"testing"
)

func TestAColumnThatARowSpellsInAnotherCaseIsNotReadAsNull(t *testing.T) {
	const refused = ""
	var m Merger
	for _, c := range []struct{ spec, one, other, want string }{
		{`{"by":["page"],"sum":["n"]}`, `[{"page":"/x","n":1}]`, `[{"Page":"/x","n":2}]`, refused},
		{`{"max":["ms"]}`, `[{"ms":7}]`, `[{"MS":900}]`, refused},
		{`{"sum":["MS"]}`, `[{"MS":7},{"\u006ds":1}]`, `[]`, refused},
		{`{"order":["-été"],"limit":1}`, `[{"été":7}]`, `[{"ÉTÉ":900}]`, refused},
		{`{"min":["ab"],"max":["AB"]}`, `[{"ab":1,"AB":1}]`, `[{"ab":2,"Ab":2}]`, refused},
		// A row that has both has two columns, and another name is another column.
		{`{"sum":["ms"]}`, `[{"MS":1,"ms":7},{}]`, `[{"ms":2,"Ms":1},{"mss":1}]`, `[{"ms":9}]`},
	} {
		for _, results := range [][][]byte{{[]byte(c.one), []byte(c.other)}, {[]byte(c.other), []byte(c.one)}} {
			got, err := m.Append(nil, parse(t, c.spec), results, nil, nil)
			if string(got) != c.want || c.want == refused && !strings.Contains(err.Error(), "spells it") {
				t.Errorf("%s of %s: got %s, %v", c.spec, results, got, err)
			}
		}
	}
}
