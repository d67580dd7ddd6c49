package routers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver"
)

const (
	// orderTimeout lets an order cross a slow link. Until then its router counts as out, whatever that has reported.
	orderTimeout = 10 * time.Second
	orderEvery   = time.Second
)

// Ejector sends away routers that hold up writers. It is for one goroutine.
type Ejector struct {
	// After is how long a router may hold them up. Zero is for ever.
	After    time.Duration
	Book     *Book
	Identity string
	Client   *http.Client
	Logger   *slog.Logger

	orderedAt map[string]time.Time
	spared    *rate.Sometimes
}

// Consider takes word that writers have waited so long for a router to get a version, and for how long this member has led.
// They go on waiting until its sessions close, so an order that is lost changes nothing.
func (e *Ejector) Consider(ctx context.Context, name string, version uint64, waited, led time.Duration) {
	// An earlier leader's orders may still be on their way, and would go uncounted.
	if e.After <= 0 || waited <= e.After || led < orderTimeout || time.Since(e.orderedAt[name]) < orderEvery {
		return
	}
	all := Merge(e.Book.Sightings())
	ordered := map[string]time.Time{name: time.Now()}
	for i, r := range all {
		if at := e.orderedAt[r.Name]; r.Name != name && time.Since(at) < orderTimeout {
			all[i].Ready = false
			ordered[r.Name] = at
		}
	}
	if e.spared == nil {
		e.spared = &rate.Sometimes{Interval: orderTimeout}
	}
	if _, ok := e.canSpare(all, name); !ok {
		return
	}
	e.orderedAt = ordered
	go func() {
		ctx, cancel := context.WithTimeout(ctx, orderTimeout)
		defer cancel()
		e.askReadiness(ctx, all, name)
		router, ok := e.canSpare(all, name)
		if !ok {
			return
		}
		e.Logger.Warn("ejecting a slow router", "router", name, "waited", waited)
		if err := e.order(ctx, router.URL, version); err != nil {
			e.Logger.Warn("a slow router has not taken its order", "router", name, "cause", err)
		}
	}()
}

func (e *Ejector) canSpare(all []feedserver.Follower, name string) (feedserver.Follower, bool) {
	router, err := spare(all, name)
	if err != nil {
		e.spared.Do(func() { e.Logger.Warn("a slow router cannot be ejected", "router", name, "cause", err) })
	}
	return router, err == nil
}

// askReadiness leaves Ready only those other routers that pass /readyz. A feed that has a
// snapshot says that it is ready, though its router is stopping, warming up or out.
func (e *Ejector) askReadiness(ctx context.Context, all []feedserver.Follower, name string) {
	ctx, cancel := context.WithTimeout(ctx, orderEvery)
	defer cancel()
	var asking sync.WaitGroup
	for i, r := range all {
		if r.Name != name && r.Kind != "" && r.Connected && r.Ready {
			asking.Go(func() { all[i].Ready = e.call(ctx, http.MethodGet, r.URL+"/readyz") == nil })
		}
	}
	asking.Wait()
}

// spare returns the named router, if the others can do without it. Those that are out for any reason count against that.
func spare(all []feedserver.Follower, name string) (feedserver.Follower, error) {
	all = slices.DeleteFunc(all, func(r feedserver.Follower) bool { return r.Kind == "" })
	at := slices.IndexFunc(all, func(r feedserver.Follower) bool { return r.Name == name })
	if at < 0 {
		return feedserver.Follower{}, errors.New("it is no router that takes such orders")
	}
	router, out, standIns := all[at], 1, 0
	for _, other := range all {
		switch {
		case other.Name == name:
		case !other.Connected || !other.Ready:
			out++
		case other.Zone == router.Zone && other.StandsInFor(router):
			standIns++
		}
	}
	switch {
	case router.Connected && !router.Ready: // It is out already, and holds writers as it tries to return.
	case len(all) < 3 || out > max(1, len(all)/10):
		return router, fmt.Errorf("%d of %d routers would be out", out, len(all))
	case standIns == 0:
		return router, errors.New("it is the last in its zone that answers its queries")
	}
	return router, nil
}

func (e *Ejector) order(ctx context.Context, base string, version uint64) error {
	query := url.Values{"identity": {e.Identity}, feedwire.LacksParam: {strconv.FormatUint(version, 10)}}
	return e.call(ctx, http.MethodPost, base+feedwire.EjectPath+"?"+query.Encode())
}

func (e *Ejector) call(ctx context.Context, method, target string) error {
	request, err := http.NewRequestWithContext(ctx, method, target, nil)
	if err != nil {
		return err
	}
	reply, err := e.Client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return errors.New(reply.Status)
	}
	return nil
}
