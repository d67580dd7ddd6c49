package consensus

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerOfARecoveryTakesNoMembersThatItKnowsToBeGone(t *testing.T) {
	known := map[string]Address{"a": {"http://a:1", "http://a:2"}, "b": {"http://b:1", "http://b:2"}}
	c := &Config{Name: "a", Members: map[string]string{}, Peers: map[string]string{}}
	for _, name := range []string{"a", "b", "gone"} {
		c.Members[name], c.Peers[name] = "http://"+name+":1", "http://"+name+":2"
	}
	_, taken := c.membersOnFollowing(report{Peers: peerURLs(c.addresses())}, known)["gone"]
	testkit.KnownBug(t, "old flags win if the follower and the recovered member both have them", taken)
}
