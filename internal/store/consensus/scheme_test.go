package consensus_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

// useTLS gives every member the credentials in dir, or none, and URLs to match.
func (s *store) useTLS(dir string) {
	for i := range s.configs {
		cfg := &s.configs[i]
		cfg.Network = testkit.Must(netx.New(s.t.Context(), netx.Config{TLSDir: dir}))
		respell := func(urls map[string]string) map[string]string {
			respelt := map[string]string{}
			for name, url := range urls {
				_, host, _ := strings.Cut(url, "://")
				respelt[name] = cfg.Network.URL(host)
			}
			return respelt
		}
		cfg.Members, cfg.Peers = respell(cfg.Members), respell(cfg.Peers)
	}
}

func TestStoreGoesOnOnceTLSIsSwitchedOnOrOff(t *testing.T) {
	s := threeOfFive(t)
	s.add(3) // The others know of it only from their seats.
	certs, all := t.TempDir(), s.all()[:4]
	testkit.Check(netx.WriteTrialCerts(certs, nil, time.Hour))
	for _, dir := range []string{filepath.Join(certs, netx.Node.String()), ""} {
		s.stop(all...)
		s.useTLS(dir)
		s.start(all...)
		s.ready(all...)
		s.write(0)

		s.stop(3)
		s.wipe(3)
		s.start(3)
		s.hasEverything(all...)
		if got, want := s.members[0].URL("store-3"), s.address(3).URL; got != want {
			t.Errorf("store-3 is said to be at %s, want %s", got, want)
		}
	}
}
