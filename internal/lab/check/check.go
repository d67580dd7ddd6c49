// Package check judges a recorded history against the five promises, and
// against the rule that only a fault may cost an answer.
//
// It trusts the store's log only as far as the log agrees with the
// acknowledged changes, and never a router's account of itself: who was
// connected follows from the fault schedule.
package check

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// The limits in the promises.
const (
	maxLag   = 2 * recording.Second
	maxFresh = 10 * recording.Second
)

// DefaultRecovery is how long a fault goes on excusing misses once it is undone.
const DefaultRecovery = 5 * time.Second

// Options adjusts what counts as explained. None of it touches the promises.
type Options struct {
	// OutsideFaults is a file that describes faults which the lab did not inject.
	OutsideFaults string
	// Recovery is the time that a node gets to serve again. The default is DefaultRecovery.
	Recovery time.Duration
	// Overload says that the load was meant to be too much. Refusals for load
	// and timeouts are then misses, but not violations.
	Overload bool
	// Greedy, if set, names the one client of whose queries that is true.
	Greedy string
}

// checker holds one history as it is being judged.
type checker struct {
	Options
	shards    []shard // Shard 0 first.
	model     *model.Model
	writes    []recording.Write
	tasks     map[string]*task // By id.
	results   results
	acks      timeline // When each version was acknowledged.
	faults    []recording.Fault
	schedule  *schedule
	stalls    map[string]spans // By server.
	asked     requests
	donors    donors
	unlogged  []unlogged
	balancing []touches             // The balancer's versions.
	seen      map[string][]sighting // By router.
	findings
	report Report
}

type shard struct {
	recording.Dir
	recording.Header
}

// Check judges the history in dirs, which are its shards in any order. Shards
// inside one of them, as a collector leaves them, are found too. An error means
// that the history could not be read; what was wrong in it is in the report.
func Check(opts Options, dirs ...string) (Report, error) {
	if opts.Recovery == 0 {
		opts.Recovery = DefaultRecovery
	}
	c := &checker{Options: opts, results: results{first: map[question]result{}}}
	if err := c.open(dirs); err != nil {
		return Report{}, err
	}
	for _, step := range []func() error{c.readTasks, c.readWrites, c.readFaults, c.readStore, c.checkBalancer, c.checkFinal, c.checkCopies, c.checkAnswers, c.checkReceipts} {
		if err := step(); err != nil {
			return Report{}, err
		}
	}
	c.checkRouters()
	c.checkTasks()
	c.measure()
	c.measureRecoveries()
	c.addTo(&c.report)
	return c.report, nil
}

// Measure gives the figures of a history's answers without judging them, for
// load on something that has no placement.
func Measure(dirs ...string) (Report, error) {
	c := new(checker)
	if err := c.open(dirs); err != nil {
		return Report{}, err
	}
	err := c.checkAnswers()
	c.measure()
	return c.report, err
}

// open insists on every shard, since a lost one would take its violations with it.
func (c *checker) open(dirs []string) error {
	found := map[int]shard{}
	for i := 0; i < len(dirs); i++ {
		dir := recording.Dir(dirs[i])
		h, err := dir.Header()
		if err != nil {
			return err
		}
		if other, twice := found[h.Shard]; twice {
			return fmt.Errorf("%s and %s are both shard %d", other.Dir, dir, h.Shard)
		}
		found[h.Shard] = shard{dir, h}
		dirs = append(dirs[:len(dirs):len(dirs)], dir.Entries("shard-*")...)
	}
	for i := range max(1, len(found), found[0].Shards) {
		s, ok := found[i]
		if !ok {
			return fmt.Errorf("shard %d of the history is missing", i)
		}
		c.shards = append(c.shards, s)
	}
	if len(c.shards[0].Routers) == 0 {
		return errors.New("the history's header names no routers")
	}
	return nil
}

func (c *checker) readFaults() error {
	first := c.shards[0]
	faults, err := recording.ReadAll[recording.Fault](first.Dir, recording.Faults)
	if err == nil && c.OutsideFaults != "" {
		var outside []recording.Fault
		outside, err = recording.ReadOutsideFaults(c.OutsideFaults, first.Header)
		faults = append(faults, outside...)
	}
	c.faults, c.report.Faults = faults, len(faults)
	c.schedule = newSchedule(c.takeStalls(faults), first.Stores, c.writes, recording.ToMicros(c.Recovery))
	return err
}
