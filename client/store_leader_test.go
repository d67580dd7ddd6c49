package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
)

// ledMembers note whom each change is sent to.
type ledMembers struct{ leader, unreachable, asked string }

func (m *ledMembers) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.asked += r.URL.Host; r.URL.Host == m.unreachable {
		return nil, errors.New("reset")
	}
	reply := httptest.NewRecorder()
	if r.URL.Host != m.leader {
		reply.Header().Set(client.LeaderHeader, "http://"+m.leader)
	}
	_, _ = reply.WriteString(`{"version":1}`)
	return reply.Result(), nil
}

func TestChangesGoToTheLeaderIfItIsListedAndInReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := new(ledMembers)
		store := &client.Store{Identity: "test", URLs: []string{"http://a", "http://b/", "http://c"}, HTTP: &http.Client{Transport: members}}
		for _, want := range []ledMembers{
			{leader: "c", asked: "accc"},
			{leader: "b", asked: "cbbb"},
			{leader: "unlisted", asked: "bbbb"},
			{leader: "c", unreachable: "c", asked: "bcaaa"},
		} {
			*members = ledMembers{leader: want.leader, unreachable: want.unreachable}
			for range 4 {
				timeChange(t, store)
			}
			if *members != want {
				t.Errorf("got %+v, want %+v", *members, want)
			}
		}
	})
}
