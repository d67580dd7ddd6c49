package mirror

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

func TestAnUnnamedColumnIsNamedForItsPlaceInTheTableAndHidesNoOther(t *testing.T) {
	for headers, want := range map[string]string{"a, a,b,": "C1", "a,b A ,a": "C2", "a,C1 a,": "C2", "a, a,C1": "C1", "a, ,c1": "C1_1"} {
		var files []*file
		for header := range strings.FieldsSeq(headers) {
			f := new(file)
			for i, name := range strings.Split(header, ",") {
				if name == "" {
					name = fmt.Sprint("C", i)
					f.unnamed = name
				}
				f.Stored = append(f.Stored, duck.Column{Name: name})
			}
			files = append(files, f)
		}
		if got := nameOfUnnamed(files); got != want {
			t.Errorf("among %q: got %s, want %s", headers, got, want)
		}
	}
}
