package mirror

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestACommittedColumnTakesNoTypeThatWouldMisreadIt(t *testing.T) {
	of := func(kind string) *schema.Table { return &schema.Table{Columns: []duck.Column{{Name: "x", Type: kind}}} }
	for _, c := range []struct {
		was, now         string
		growing, refused bool
	}{
		{"VARCHAR", "JSON", false, true},
		{schema.Instant, "VARCHAR", false, true},
		{"VARCHAR", "JSON", true, false},
		{"JSON", "VARCHAR", false, false},
	} {
		member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(client.VersionHeader, "1")
			fmt.Fprintf(w, `{"table":"t","segment":"a","growing":%t}`+"\n", c.growing)
		}))
		m := &Mirror{cfg: Config{Store: &client.Store{URLs: []string{member.URL}}}}
		v := view{version: 1, settings: map[string]placement.Attrs{"t": testkit.Must(of(c.was).Settings())}}
		if err := m.checkSealed(t.Context(), v, "t", of(c.now)); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
		member.Close()
	}
}
