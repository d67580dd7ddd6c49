package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// A late reply may mean a slow change or a silent member. Patience alone would
// have to be long for the one and short for the other, so the member is asked.

var errSilent = errors.New("no reply, and none to a probe of the member's health")

// silence is the last time that a member was found silent.
type silence struct {
	base string
	at   time.Time
}

// avoidFor is how long calls then try the other members first.
const avoidFor = 10 * time.Second

func (s *Store) wasSilent(base string) bool {
	last := s.silent.Load()
	return last != nil && last.base == base && time.Since(last.at) < avoidFor
}

// within makes one attempt, and gives it up unless its reply begins in time. A member
// that answers nothing at all has only three times probeAfter, if there is another to try.
func (s *Store) within(ctx context.Context, patience, probeAfter time.Duration, try attempt, base string) (_ *http.Response, inTime bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	waiting, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	giveUp := func(why error) {
		if stop(why); errors.Is(context.Cause(waiting), why) {
			cancel()
		}
	}
	defer time.AfterFunc(patience, func() { giveUp(fmt.Errorf("no reply within %v", patience)) }).Stop()
	if len(s.URLs) > 1 {
		go func() {
			for backoff.Sleep(waiting, probeAfter) {
				if s.isSilent(waiting, base, 2*probeAfter) {
					s.silent.Store(&silence{base, time.Now()})
					giveUp(errSilent)
				}
			}
		}()
	}
	resp, err := try(ctx, base)
	stop(nil)
	inTime = errors.Is(context.Cause(waiting), context.Canceled)
	if err == nil && inTime {
		resp.Body = cancelOnClose{resp.Body, cancel}
		return resp, true, nil
	}
	if err == nil {
		_ = resp.Body.Close()
	}
	cancel()
	if !inTime {
		err = context.Cause(waiting)
	}
	return nil, inTime, err
}

// isSilent reports whether a member leaves a probe unanswered for so long.
func (s *Store) isSilent(ctx context.Context, base string, limit time.Duration) bool {
	return errors.Is(s.probe(ctx, base, limit), context.DeadlineExceeded)
}

// probe asks after a member's health. Calls that wait together share one.
func (s *Store) probe(ctx context.Context, base string, limit time.Duration) error {
	_, err, _ := s.probes.Do(fmt.Sprint(base, " ", limit), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return decodeReply[any](send(ctx, s.HTTP, http.MethodGet, base, "/healthz", nil))
	})
	return err
}

// leaveSilent ends a turn in which the member at place was silent. Later calls go to the first other that answers a probe
// within the limit. Members fall silent together, as with their zone, and to find that out of each in turn would take seconds.
func (s *Store) leaveSilent(ctx context.Context, turn uint32, place int, limit time.Duration) {
	if s.current.Load() != turn {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	members := uint32(len(s.URLs))
	answered := make(chan uint32, members)
	for step := range members {
		if at := int((turn + 1 + step) % members); at != place {
			go func() {
				if s.probe(ctx, s.URLs[at], limit) == nil {
					answered <- turn + 1 + step
				}
			}()
		}
	}
	next := turn + 1
	select {
	case next = <-answered:
	case <-ctx.Done():
	}
	s.current.CompareAndSwap(turn, next)
}
