package check

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

type outcome uint8

const (
	failed outcome = iota
	refused
	partial
	complete
)

// sighting is what is kept of an exchange once its content has been judged.
// Its times are on shard 0's clock, widened by the doubt about that.
type sighting struct {
	due, sent, done micros
	wait, late      micros // Reply and request after due, on the shard's own clock.
	version         uint64
	age             micros
	behind          micros // The age of its progress on arrival, if progressed.
	segments        int32
	servers         int16
	shard           int16
	outcome         outcome
	versioned       bool
	progressed      bool
	stale, probe    bool
	unservable      bool // See [Report.Unservable].
}

// judge checks exchanges one at a time, on one goroutine.
type judge struct {
	*checker
	sightings  map[string][]sighting
	matches    []*model.Match
	judged     map[Rule]int // See [Report.Judged].
	requestIDs *requestIDs
	skipped    int // See [Report.UncheckedAnswers].
	x          *recording.Exchange
	s          sighting
}

// checkAnswers streams the exchanges, since a soak's do not fit in memory.
func (c *checker) checkAnswers() (err error) {
	type batch struct {
		shard     int
		exchanges []recording.Exchange
	}
	batches := make(chan batch)
	judges := make([]judge, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	ids := new(requestIDs)
	for i := range judges {
		judges[i] = judge{checker: c, requestIDs: ids, sightings: map[string][]sighting{}, judged: map[Rule]int{}}
		wg.Go(func() {
			for b := range batches {
				for k := range b.exchanges {
					judges[i].judge(&b.exchanges[k], b.shard)
				}
			}
		})
	}
	var readers sync.WaitGroup
	errs := make([]error, len(c.shards))
	for i, s := range c.shards {
		readers.Go(func() {
			b := batch{shard: i}
			for x, err := range recording.Read[recording.Exchange](s.Dir, recording.Answers) {
				if errs[i] = err; err != nil {
					return
				}
				if b.exchanges = append(b.exchanges, x); len(b.exchanges) == 512 {
					batches <- b
					b.exchanges = make([]recording.Exchange, 0, 512)
				}
			}
			batches <- b
		})
	}
	readers.Wait()
	close(batches)
	wg.Wait()
	c.seen, c.report.Judged = map[string][]sighting{}, map[Rule]int{}
	for i := range judges {
		c.report.UncheckedAnswers += judges[i].skipped
		for rule, count := range judges[i].judged {
			c.report.Judged[rule] += count
		}
		for router, sightings := range judges[i].sightings {
			c.seen[router] = append(c.seen[router], sightings...)
		}
	}
	return errors.Join(errs...)
}

func (j *judge) judge(x *recording.Exchange, shard int) {
	a, offset := &x.Answer, j.shards[shard].Offset
	j.x, j.s = x, sighting{
		due: x.Due + offset[0], sent: x.Sent + offset[0], done: x.Done + offset[1], wait: x.Done - x.Due, late: x.Sent - x.Due,
		age: micros(a.AgeMS) * recording.Millisecond, segments: int32(a.Segments), servers: int16(max(a.Servers, len(a.Plan))),
		shard: int16(shard), stale: a.Stale, probe: x.Probe, versioned: a.Version != nil,
	}
	switch a.Status {
	case client.Complete:
		j.s.outcome = complete
	case client.Partial:
		j.s.outcome = partial
	case client.Refused:
		j.s.outcome = refused
	}
	if j.s.versioned {
		j.s.version = *a.Version
	}
	if j.model != nil && j.checkForm() {
		j.checkOrder()
		j.checkContent()
		j.checkProgress()
		j.checkGeneration()
		j.checkGap()
		j.checkStrict()
		j.checkRepeatable()
		j.checkShared()
		j.explain()
	}
	j.sightings[x.Router] = append(j.sightings[x.Router], j.s)
}

func (j *judge) complain(rule Rule, format string, args ...any) {
	j.flag(rule, "%s at %.3f s, version %d, table %s: %s", j.x.Router, seconds(j.s.sent), j.s.version, j.x.Query.Table, fmt.Sprintf(format, args...))
}
