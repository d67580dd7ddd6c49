package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

func TestTheFirstServerToBeUpgradedDoesNotSetThePresentAlone(t *testing.T) {
	const behind = time.Hour
	for _, test := range []struct {
		earlier, upgraded int
		want              time.Duration
	}{{1, 1, 0}, {9, 1, 0}, {1, 2, behind}} {
		r := &Roster{servers: map[string]*server{}}
		for i := range test.earlier + test.upgraded {
			l := &link{peer: holdings.Peer{Format: upgrade.Format7}}
			if i < test.upgraded {
				l.peer.Format = upgrade.Format8
				l.dateAtBoot.Store(time.Now().Add(-behind).UnixNano() - int64(bootclock.Now()))
			}
			r.servers[fmt.Sprint(i)] = &server{link: l}
		}
		r.agreeOnDate()
		if got := time.Since(r.Date()).Round(behind); got != test.want {
			t.Errorf("with %d earlier servers and %d that are behind, the present is %v behind", test.earlier, test.upgraded, got)
		}
	}
}
