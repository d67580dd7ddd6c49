package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

const (
	dialTimeout = 3 * time.Second
	// A store that returns must hear from every server before it would call one
	// dead, so every member is tried within this time.
	redialAllWithin = 3 * time.Second
	// A member may be configured under another URL than the one that hints give. Its
	// offer has this long to arrive, since a second link to it would end the first.
	offerWait = 250 * time.Millisecond
)

// quickRedial is for the first attempts after a link has ended, which a member
// allows 1.5 s before it takes the closed connection for the server's death.
var quickRedial = backoff.Policy{First: 50 * time.Millisecond, Longest: 200 * time.Millisecond}

const quickRedials = 2

// holderLink is a connection to one member.
type holderLink struct {
	*holdings.Conn
	url      string
	offer    holdings.Message // Its Term is zero unless the member says that it sequences.
	verified bool             // In the session on this link.
	heardAt  time.Time
	// stamp is the member's last, and stampRead when that was read, by the link's own clock.
	stamp, stampRead holdings.Stamp
	reported         progressReport
	warned           map[uint64]string // In the session on this link.
	doubts           *holdings.Digest  // Likewise: see [Holder.reportDoubts].
	// unvouched says that the last beat did not vouch for the copies.
	unvouched bool
}

// dated returns a time that the member's clock had reached, at a moment by the link's own.
func (l *holderLink) dated(at holdings.Stamp) holdings.Stamp {
	if l.stamp == 0 {
		return holdings.LongAgo
	}
	return l.stamp.Add(at.Sub(l.stampRead))
}

// date returns the Version of a Beat or an Accept.
func (l *holderLink) date() uint64 {
	if l.stamp == 0 {
		return 0
	}
	member := l.dated(l.Now()) // Read first, so that a pause can only make the present seem later.
	return uint64(time.Now().UnixNano()) - uint64(member)
}

// keepLink keeps a link to whichever member store names, if it names one.
func (h *Holder) keepLink(ctx context.Context, store func() string) {
	// Every server dials every member that is down, and each failed dial wakes
	// several threads on a machine that is busy with queries. So links take turns.
	turns := backoff.Policy{First: 250 * time.Millisecond, Longest: min(time.Second, redialAllWithin/time.Duration(len(h.cfg.Stores)))}
	failures, warned := 0, false
	for ctx.Err() == nil {
		url := store()
		if url == "" {
			h.awaitHint(ctx)
			continue
		}
		began := time.Now()
		err := h.useLink(ctx, url)
		if time.Since(began) >= dialTimeout {
			// It worked for a while, or has already waited longer than any pause.
			failures, warned = 0, false
		} else if !warned && errors.Is(err, holdings.ErrRefused) {
			h.cfg.Logger.Warn("cannot register", "store", url, "error", err)
			warned = true
		}
		failures++
		if failures <= quickRedials {
			backoff.Sleep(ctx, quickRedial.Pause(failures))
		} else {
			h.dials.Wait(ctx, turns)
		}
	}
}

// hintedStore returns the sequencing member if the configuration leaves it out.
func (h *Holder) hintedStore() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.session != nil || slices.Contains(h.cfg.Stores, h.hint) {
		return ""
	}
	return h.hint
}

// takeHint notes that the member on l says that another one sequences.
func (h *Holder) takeHint(l *holderLink, url string) {
	h.hint = url
	// A paused sequencer would keep the one link for hints for longer than the next waits for this server.
	for other := range h.links {
		if other.url != url && !slices.Contains(h.cfg.Stores, other.url) && time.Since(other.heardAt) > 2*holdings.BeatEvery {
			h.drop(other)
			h.choose()
		}
	}
	if h.session != nil {
		return
	}
	if !slices.Contains(h.cfg.Stores, l.url) {
		h.drop(l) // There is one link for hints, and the new sequencer may need it.
	}
	h.followHint()
}

// followHint wakes the link for hints.
func (h *Holder) followHint() {
	select {
	case h.hinted <- struct{}{}:
	default:
	}
}

func (h *Holder) awaitHint(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-h.hinted:
		backoff.Sleep(ctx, offerWait)
	}
}

func (h *Holder) useLink(ctx context.Context, url string) error {
	h.mu.Lock()
	peer, suspended, hc := h.peer, h.suspended != nil, h.following
	h.mu.Unlock()
	if suspended {
		return errSuspended
	}
	rival, err := h.findRival(ctx, url)
	if err != nil {
		return err
	}
	peer.Rival = rival
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	conn, err := holdings.Dial(dialing, hc, url, peer)
	cancel()
	h.mu.Lock()
	if err != nil {
		h.noteProblem(err)
		h.mu.Unlock()
		return err
	}
	l := &holderLink{Conn: conn, url: url, heardAt: time.Now()}
	h.links[l] = struct{}{}
	if len(h.links) == 1 {
		h.dials.Release() // The store is back, and any member may be the one that sequences.
	}
	if peer.Incarnation != h.peer.Incarnation {
		h.drop(l)
	}
	l.Send(h.beatMessage(l))
	h.mu.Unlock()

	defer context.AfterFunc(ctx, l.Close)()
	silence := time.AfterFunc(holdings.Silence, l.Close)
	defer silence.Stop()
	for {
		m, err := l.Receive()
		silence.Stop()
		h.mu.Lock()
		if err != nil {
			// If a stand-in has given way, only the hint leads back to it. The next echo may come too late.
			if h.session == l {
				h.followHint()
			}
			h.startLoaders(ctx)
			h.drop(l)
			h.choose()
			h.mu.Unlock()
			return err
		}
		h.receive(ctx, l, m)
		// Orders that came together can share a batch, and so one confirmation.
		if !l.HasNext() {
			h.startLoaders(ctx)
		}
		h.mu.Unlock()
		silence.Reset(holdings.Silence)
	}
}

func (h *Holder) drop(l *holderLink) {
	l.Close()
	delete(h.links, l)
	if h.session == l {
		h.endSession()
	}
}

func (h *Holder) endSession() {
	h.session = nil
	h.ledger.disown()
}

func (h *Holder) receive(ctx context.Context, l *holderLink, m holdings.Message) {
	l.heardAt = time.Now()
	if m.Kind == holdings.Echo || m.Kind == holdings.Offer {
		l.stamp, l.stampRead = m.Stamp, l.Now()
	}
	switch m.Kind {
	case holdings.Echo:
		if m.Text != "" {
			h.takeHint(l, m.Text)
		}
		if h.session == l {
			h.noteVersion(m.Version)
		}
	case holdings.Offer, holdings.Withdraw:
		l.offer = m
		if h.session == l {
			h.endSession()
		}
		h.choose()
	default:
		if h.session == l {
			h.obey(ctx, m)
		}
	}
}

// choose starts a session with the highest term on offer. A lower term than one
// already obeyed comes from a sequencer that does not yet know it was deposed.
func (h *Holder) choose() {
	best := h.session
	for l := range h.links {
		if term := l.offer.Term; term > 0 && term >= h.term && (best == nil || term > best.offer.Term) {
			best = l
		}
	}
	if best == h.session {
		return
	}
	h.endSession()
	h.session = best
	h.term = best.offer.Term
	h.grace = best.offer.Grace
	h.problem = nil
	best.verified = false
	best.warned = nil
	best.doubts = nil
	h.ledger.fates.beginTerm(best.offer.Text)
	h.ledger.extend(h.graceEnd())
	h.settleEpoch()
	best.Send(holdings.Message{Kind: holdings.Accept, Term: h.term, Digest: h.ledger.kept, Version: best.date()})
	h.hurryProgress()
	if h.leaving {
		best.Send(holdings.Message{Kind: holdings.Leave})
	}
	h.cfg.Logger.Debug("taking orders", "store", best.url, "term", h.term)
}

func (h *Holder) vouches() bool {
	storage, ok := h.cfg.Storage.(secondHand)
	return !ok || storage.Vouches()
}

func (h *Holder) beatMessage(l *holderLink) holdings.Message {
	m := holdings.Message{Kind: holdings.Beat, Digest: h.ledger.kept, Orphans: uint64(len(h.ledger.orphans) + h.ledger.missingOrphans()), Usage: h.usage()}
	m.Disk = h.disk()
	m.Version = l.date()
	at := l.Now()
	if storage, ok := h.cfg.Storage.(looker); ok {
		at = at.Add(-storage.LookedAgo())
	}
	m.Stamp = l.dated(at)
	l.unvouched = !h.vouches()
	if l.unvouched {
		m.Stamp = holdings.LongAgo
	}
	if h.session == l && l.verified && !h.state.Blank {
		m.Term = h.term // Only then is the count of orphans whole.
	}
	if !closed(h.ready) {
		m.Text = holdings.Uncompared
	}
	return m
}

func (h *Holder) beat() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for l := range h.links {
		l.Send(h.beatMessage(l))
	}
	if h.session != nil && h.settleEpoch() {
		h.askToUnload()
	}
	h.reportDoubts()
}
