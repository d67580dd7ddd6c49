package roster

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

type backed struct {
	client.Storage
	by holdings.Backing
}

func (b backed) Backing() holdings.Backing { return b.by }

// joinBacked starts a server with an empty folder, and gives the store time to judge it.
func (g *rig) joinBacked(name string, by holdings.Backing) (_ *client.Holder, stop func()) {
	cfg := (&dataServer{rig: g, name: name, dir: g.t.TempDir()}).config()
	cfg.Storage = backed{cfg.Storage, by}
	holder, stop := g.runHolder(cfg)
	time.Sleep(time.Minute)
	return holder, stop
}

func TestAStubThatNobodyAskedForIsKeptFromRealEngines(t *testing.T) {
	run(t, 0, func(t *testing.T, g *rig) {
		wantUp := func(name string, want bool) {
			t.Helper()
			if s, _ := g.head.Load().ServerByName(name); s.Alive != want {
				t.Errorf("%s: up is %v", name, s.Alive)
			}
		}
		_, stop := g.joinBacked("early", holdings.DefaultStub)
		defer stop()
		wantUp("early", true)

		_, stop = g.joinBacked("real", holdings.Engine)
		wantUp("real", true)
		wantUp("early", false)
		stop()

		for _, name := range []string{"late", "real"} {
			holder, stop := g.joinBacked(name, holdings.DefaultStub)
			wantUp(name, false)
			if why := holder.Stats().Reason; !strings.Contains(why, "--engine") {
				t.Errorf("%s says %q", name, why)
			}
			stop()
		}

		_, stop = g.joinBacked("wanted", "")
		defer stop()
		wantUp("wanted", true)
	})
}
