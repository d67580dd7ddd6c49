package roster

// A sidecar's engine may act on an unload long after the sidecar has lost its own record of it. So the
// store has a fact for each, from before it is sent until it has succeeded. The facts go by the
// server's name and outlast its retirement, since the same engine may return under that name.

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

func openUnloadsPrefix(server string) string { return fmt.Sprintf("unload/%q/", server) }

// sendOffer tells a server of its open unloads first, so that it knows of them before any order.
func (r *Roster) sendOffer(l *link) {
	for _, unloads := range r.snapshot.Facts(openUnloadsPrefix(l.peer.Name)) {
		l.Send(holdings.Message{Kind: holdings.Open, Text: unloads})
	}
	l.Send(r.lead.offer)
}

// noteUnload answers an Opening or a Closing once it is committed.
func (r *Roster) noteUnload(s *server, l *link, m holdings.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ses, lead := s.session, r.lead
	if ses == nil || ses.link != l {
		return
	}
	fact := placement.Fact{Key: fmt.Sprint(openUnloadsPrefix(s.name), m.Version), Value: m.Text}
	go func() {
		reply := holdings.Message{Kind: holdings.Noted, Version: m.Version}
		_, err := lead.commit(lead.ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
			r.mu.Lock()
			defer r.mu.Unlock()
			switch {
			case s.session != ses: // The next session may have closed it already.
				return nil, errors.New("the session has ended")
			case !upgrade.Finished(head):
				return nil, errNotKept
			}
			return &placement.Delta{Facts: []placement.Fact{fact}}, nil
		})
		if errors.Is(err, errNotKept) {
			reply.Text = holdings.NotKept
		} else if err != nil {
			reply.Text = err.Error()
		}

		r.mu.Lock()
		defer r.mu.Unlock()
		if s.session == ses {
			l.Send(reply)
		}
	}()
}

var errNotKept = errors.New(holdings.NotKept)
