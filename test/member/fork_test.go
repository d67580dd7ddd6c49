package member_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
)

// routersFeeds waits until the feed of every router passes a test.
func (s *scene) routersFeeds(passes func(feed.Stats) bool) {
	s.t.Helper()
	for _, router := range s.Nodes(cluster.Router) {
		clustertest.Eventually(s.t, clustertest.Patience, func() error {
			req, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, router.URL+"/v1/status", nil)
			s.must(err)
			resp, err := s.HTTP().Do(req)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			var status struct{ Feed feed.Stats }
			if err = json.NewDecoder(resp.Body).Decode(&status); err == nil && !passes(status.Feed) {
				err = fmt.Errorf("%s has %+v", router.Name, status.Feed)
			}
			return err
		})
	}
}

// fork has a store of one member return from an old disk, commit a change and stop. The
// routers hold a longer history, which may have begun with a restart, and may be cut off from the return.
func (s *scene) fork(restart, cutOff bool) (recoverIt []string) {
	member, routers := s.members[0], s.Nodes(cluster.Router)
	s.must(member.SaveDisk())
	if restart {
		member.Kill()
		s.start(member)
	}
	for range 20 {
		s.add()
	}
	s.routersFeeds(func(f feed.Stats) bool { return f.MarkVersion >= s.latest })
	kill(s.Nodes(cluster.Server)...)
	member.Kill()
	s.must(member.RestoreDisk())
	for _, router := range routers {
		if cutOff {
			s.must(router.Cut(netx.Stores))
		}
	}
	s.start(member)
	change := client.Change{Ops: []client.Op{{Op: client.OpServer, Server: "forked", State: client.Up}}}
	if version, err := s.through(member).Apply(s.patient(), change); err != nil || version >= s.latest {
		s.t.Fatalf("beside the routers' version %d, the store gave %d, %v", s.latest, version, err)
	}
	s.routersFeeds(func(f feed.Stats) bool { return f.Lost != cutOff })
	s.must(member.Terminate(s.patient()))
	return []string{"recover", "--dir", member.Dir, "--routers", urls(routers)}
}

func TestRecoverTakesNoLongerHistoryInPlaceOfOneThatItsDiskCommitted(t *testing.T) {
	for name, how := range map[string]struct{ restart, cutOff bool }{
		"the routers saw the store go back": {restart: true},
		"their marks show it":               {cutOff: true},
		"only their trails show it":         {restart: true, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{Stores: 1})
			command := s.fork(how.restart, how.cutOff)
			s.fails("another history", command...)
			if report := s.newEpoch(append(command, "--dry-run", "--no-roll-forward")...); report.Using >= s.latest {
				t.Errorf("told to keep the disk's history, it would use version %d", report.Using)
			}
			if report := s.newEpoch(append(command, "--prefer-router")...); report.Using < s.latest {
				t.Errorf("told to keep the router's history, it used version %d", report.Using)
			}
		})
	}
}
