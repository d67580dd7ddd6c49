// Package faults harms a simulated cluster, in ways that the guarantees say it tolerates.
package faults

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/test/sim/world"
)

// atOnce is how many faults may be in force.
const atOnce = 3

// Each fault returns once it has been mended.
var kinds = map[string]func(*nemesis){
	"election":       (*nemesis).election,
	"store-restart":  (*nemesis).restartStore,
	"member-cut":     (*nemesis).cutMember,
	"member-wipe":    (*nemesis).wipeMember,
	"restore":        (*nemesis).restore,
	"recover":        (*nemesis).recover,
	"router-restart": (*nemesis).restartRouter,
	"router-cut":     (*nemesis).cutRouter,
	"server-restart": onServer((*nemesis).restartServer),
	"server-cut":     onServer(func(n *nemesis, s *world.Server) { n.cut(s.Name) }),
	"volume-wipe":    onServer((*nemesis).wipeVolume),
	"volume-away":    onServer((*nemesis).takeVolumeAway),
	"disk-away":      onServer((*nemesis).takeDiskAway),
	"volume-late":    onServer((*nemesis).returnVolumeLate),
	"copy-lost":      onServer((*nemesis).loseCopy),
	"stall":          onServer(func(n *nemesis, s *world.Server) { n.set(&s.Stalled, s.Name+" reads no stream") }),
	"failed-loads":   onServer(func(n *nemesis, s *world.Server) { n.set(&s.FailsLoads, s.Name+" fails its loads") }),
	"store-pause":    (*nemesis).pauseStore,
	"server-pause":   onServer((*nemesis).pauseServer),
	"held-unloads":   onServer(func(n *nemesis, s *world.Server) { n.set(&s.HoldsUnloads, s.Name+" holds its unloads") }),
	"failed-unloads": onServer(func(n *nemesis, s *world.Server) { n.set(&s.FailsUnloads, s.Name+" fails its unloads") }),
	"held-reports":   onServer(func(n *nemesis, s *world.Server) { n.set(&s.HoldsReports, s.Name+" holds its reports of progress") }),
	"slow-disk":      onServer(func(n *nemesis, s *world.Server) { n.set(&s.Slow, s.Name+" is slow") }),
}

// Kinds names the faults of nodes. Those of a [Proxy] are apart.
func Kinds() []string { return slices.Sorted(maps.Keys(kinds)) }

// Run draws faults of some kinds until ctx ends, and returns with all of them mended.
func Run(ctx context.Context, w *world.World, seed uint64, names []string) {
	var running sync.WaitGroup
	for i := range uint64(atOnce) {
		n := &nemesis{w, rand.New(rand.NewPCG(seed, ^i)), ctx}
		running.Go(func() {
			for len(names) > 0 && n.wait(10*time.Second) {
				kinds[pick(n, names)](n)
			}
		})
	}
	running.Wait()
}

// nemesis has one fault in force at a time.
type nemesis struct {
	*world.World
	*rand.Rand
	ctx context.Context
}

func pick[T any](n *nemesis, from []T) T { return from[n.IntN(len(from))] }

func (n *nemesis) wait(most time.Duration) bool {
	return backoff.Sleep(n.ctx, time.Duration(n.Int64N(int64(most))))
}

// hold lets a fault last: for a moment, or for long enough that copies are unloaded meanwhile.
func (n *nemesis) hold() {
	n.wait(pick(n, []time.Duration{3 * time.Second, 10*time.Second + 2*n.Config.Grace}))
}

func (n *nemesis) set(fault *atomic.Bool, what string) {
	n.Model.Notef("from now, %s", what)
	fault.Store(true)
	n.hold()
	fault.Store(false)
	n.Model.Notef("no longer: %s", what)
}

// cut holds up what a host sends, what it is sent, or both.
func (n *nemesis) cut(host string) {
	way := pick(n, []string{"out", "in", "both", "both"})
	n.Model.Notef("%s is cut off (%s)", host, way)
	heal := n.Net.Cut(func(from, to string) bool {
		return from != to && (from == host && way != "in" || to == host && way != "out")
	})
	n.hold()
	heal()
	n.Model.Notef("%s is no longer cut off", host)
}
