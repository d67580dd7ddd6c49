package sidecar

import (
	"fmt"
	"net/http"
	"path"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestAnotherServersEngineAtTheAddressConfirmsAndUnloadsNothing(t *testing.T) {
	for _, name := range []string{"s2", ""} {
		e := enginetest.Start(t, "s1")
		r := start(t, e, t.TempDir())
		must(t, r.load(t.Context(), 1, "a"))
		e.SetName(name)
		if err := r.Unload([]uint64{1}); err == nil || e.Held()["1"] != "a" {
			t.Errorf("as %q, an unload gave %v, and left %v", name, err, e.Held())
		}
		if err := r.load(t.Context(), 2, "b"); err == nil || r.vouches(2) {
			t.Errorf("as %q, a load gave %v", name, err)
		}
	}
}

func TestANameThatEchoesTheLastReleasesHeaderCountsAsNone(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	r.engine.tag = holdings.ServerTag("store", "s1")
	r.intercept(t, e, "/segments", func(w http.ResponseWriter, req *http.Request) {
		_, name := path.Split(req.Header.Get(holdings.ServerHeader))
		fmt.Fprintf(w, `{"server":%q,"ids":[]}`, name)
	})
	r.expect(t, "suspend resume")
	r.expect(t, "")
	if !r.EngineIsNameless() || r.Unload([]uint64{1}) == nil {
		t.Error("the echo passed for a name")
	}
}
