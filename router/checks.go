package router

import (
	"cmp"
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/readiness"
)

// A fault must show within 2 s of the first query that it holds. That is time
// for heldAfter and for two rounds of checks, with the neighbours' word in between.
const (
	checkGap     = 150 * time.Millisecond
	checkTimeout = 500 * time.Millisecond
)

// watch checks what a query needs of the router, round after round, for package readiness to judge.
func (r *Router) watch() {
	certificate := newCertificateCheck(r)
	var holds spell
	var told readiness.Word
	var toldAt time.Time
	for out, slept := false, time.Now(); r.awaitRound(); slept = time.Now() {
		found := readiness.Findings{Fault: "it gets too little CPU"}
		if time.Since(slept) < checkGap+heldAfter { // Otherwise the checks themselves would take seconds.
			found = r.check(certificate, &holds)
		}
		r.panel.Checked(time.Now(), found)
		if word := r.word(); !reflect.DeepEqual(word, told) || found.Failed() || time.Since(toldAt) > readiness.WordEvery-checkGap {
			told, toldAt = word, time.Now()
			r.tellNeighbours()
		}
		reason := r.outdone()
		switch {
		case reason != "" && !out:
			r.cfg.Logger.Warn("other routers can answer what this one cannot", "reason", reason)
		case reason == "" && out:
			r.cfg.Logger.Info("this router does as well as the others again")
		}
		out = reason != ""
	}
}

// awaitRound reports false once the router has stopped.
func (r *Router) awaitRound() bool {
	select {
	case <-time.After(checkGap):
	case <-r.checkNow:
	case <-r.running.Done():
	}
	return r.running.Err() == nil
}

func (r *Router) check(certificate *certificateCheck, holds *spell) (found readiness.Findings) {
	ctx, cancel := context.WithTimeout(r.running, checkTimeout)
	defer cancel()
	var ofLoops, ofCertificate, ofFront string
	var checks sync.WaitGroup
	checks.Go(func() { ofLoops = r.checkLoops(ctx) })
	checks.Go(func() { ofCertificate = certificate.run(ctx) })
	if r.cfg.Front.Check != nil {
		checks.Go(func() { ofFront = r.cfg.Front.Check(ctx) })
	}
	checks.Wait()
	found = r.checkServers()
	found.Fault = cmp.Or(ofLoops, ofCertificate, ofFront, holds.check(time.Now(), r.feed.View().Held()))
	found.Outdated = r.checkOutdated()
	return found
}

// checkLoops has each loop look for a held query, which also shows that it turns.
func (r *Router) checkLoops(ctx context.Context) (fault string) {
	written := make([]uint64, len(r.workers))
	for i, w := range r.workers {
		written[i] = w.written.Load()
		// An idle loop is not stuck and holds nothing. Each time that one is woken, the runtime's monitor
		// thread wakes about sixty times. See journal/small-queries.md.
		if w.looked == nil && w.Wanted() && (w.hasJobs.Load() || !w.Loop.Asleep()) {
			looked := make(chan struct{})
			w.looked = looked
			w.Loop.Post(func() {
				w.lookForHeld()
				close(looked)
			})
		}
	}
	for i, w := range r.workers {
		if w.looked == nil {
			continue
		}
		select {
		case <-w.looked:
		case <-ctx.Done():
		}
		select { // A busy loop may have used up the time, while this one has long since looked.
		case <-w.looked:
			w.looked = nil
		default:
			if w.written.Load() == written[i] {
				return "an event loop is stuck"
			}
		}
	}
	return ""
}
