package sim

import (
	"errors"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// endingStream ends a stream just as its server is asked to count it.
type endingStream struct {
	http.RoundTripper
	end func()
}

func (e endingStream) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != hybrid.CountPath {
		return e.RoundTripper.RoundTrip(r)
	}
	e.end()
	return nil, errors.New("it does not hold that segment")
}

func TestASwapReadsAgainIfAStreamEndsAsItAsks(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		n := newNightly(w)
		testkit.Must(n.Apply(model.Intent{}, adding(traffic.Line(w.Model.Grow("live", "g", nil), "a"))))
		operator := w.Client("operator")
		operator.HTTP = &http.Client{Transport: endingStream{operator.HTTP.Transport, func() {
			drop := client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "live", Name: "g"}}
			testkit.Must(n.Change(model.Intent{}, client.Change{Force: true, Ops: []client.Op{drop}})())
		}}}
		if _, err := n.order.Change(t.Context(), operator); err != nil {
			t.Error(err)
		}
	})
}
