package roster

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// namesNoBuild makes a server's handshake that of an earlier release.
type namesNoBuild struct{ http.RoundTripper }

func (n namesNoBuild) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	query := req.URL.Query()
	query.Del("build")
	req.URL.RawQuery = query.Encode()
	return n.RoundTripper.RoundTrip(req)
}

func TestAServerOfAnEarlierReleaseGetsAGrowingSegmentOnlyOnceItIsUpgraded(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		old := g.servers[1]
		old.kill()
		cfg := old.config()
		cfg.HTTP.Transport = namesNoBuild{cfg.HTTP.Transport}
		old.holder, old.stop = g.runHolder(cfg)
		time.Sleep(time.Minute)

		g.put("sealed", 0, 1)
		g.put(growing, 0, 1)
		time.Sleep(time.Minute)
		old.wantHolds("sealed")
		g.wantPlaced(growing, "[0] [1]")
		if why := g.leader.Load().Problem(1, g.segment(growing).ID); !strings.Contains(why, "earlier release") {
			t.Errorf("the problem is %q", why)
		}

		old.restartWith(old.copyDisk())
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[0 1] []")
	})
}

// keepsNoAccount makes a server's handshake that of the last release, which names its build.
type keepsNoAccount struct{ http.RoundTripper }

func (k keepsNoAccount) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	query := req.URL.Query()
	query.Del("accounts")
	req.URL.RawQuery = query.Encode()
	return k.RoundTripper.RoundTrip(req)
}

func TestOnlyAServerThatSaysItSignsItsListingMustDoSo(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		old := g.servers[1]
		old.kill()
		cfg := old.config()
		cfg.HTTP.Transport = keepsNoAccount{cfg.HTTP.Transport}
		old.holder, old.stop = g.runHolder(cfg)
		time.Sleep(time.Minute)
		for _, s := range g.servers {
			if got := g.leader.Load().Signs(s.name, ""); got != (s == old) {
				t.Errorf("a listing without a tag is taken for that of %s: %v", s.name, got)
			}
		}
	})
}
