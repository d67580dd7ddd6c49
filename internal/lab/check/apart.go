package check

import (
	"fmt"
	"iter"
	"maps"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
)

// Apart checks one machine's share of a run, where the whole is too large to gather. The first placement
// is generated again, not read from the store, and the model holds only the segments that the log touches.
type Apart struct {
	// Tables is the placement at the version Base, when every server was up.
	Tables []iter.Seq[client.Segment]
	Base   uint64
	// Settings are every table's at that version.
	Settings map[string]string
	// Log is a file of every later version.
	Log string
}

// Found is the violations in one share.
type Found struct {
	ByRule   map[Rule]int `json:"by_rule,omitempty"`
	Examples []Violation  `json:"examples,omitempty"`
}

func (c *checker) found() Found {
	c.addTo(&c.report)
	return Found{c.report.ByRule, c.report.Examples}
}

// open models the segments that the log touches, and those in modelled. If rest is set, it is
// given each table's others, on several goroutines.
func (a Apart) open(modelled map[receipt.Name]bool, rest func([]client.Segment)) (c *checker, log []client.LogLine, err error) {
	c = &checker{model: model.New(a.Base)}
	for line := range jsonl.Until(jsonl.ReadFile[client.LogLine](a.Log, jsonl.Lenient), &err) {
		if want := a.Base + 1 + uint64(len(log)); line.Version != want {
			return nil, nil, fmt.Errorf("the log has version %d where %d belongs", line.Version, want)
		}
		log = append(log, line)
		for _, ref := range line.Remove {
			modelled[receipt.Name{Table: ref.Table, Segment: ref.Name}] = true
		}
		for _, s := range line.Put {
			modelled[receipt.Name{Table: s.Table, Segment: s.Name}] = true
		}
	}
	if err != nil {
		return nil, nil, err
	}
	for name := range modelled {
		if known, _ := c.model.Settings(name.Table, a.Base); known == nil && a.Settings != nil {
			c.model.SetSettings(name.Table, a.Settings)
		}
	}
	var mu sync.Mutex
	err = onEveryCore(a.Tables, func(table iter.Seq[client.Segment]) error {
		var others []client.Segment
		for s := range table {
			if modelled[receipt.Name{Table: s.Table, Segment: s.Name}] {
				mu.Lock()
				c.model.Put(s)
				mu.Unlock()
			} else if rest != nil {
				others = append(others, s)
			}
		}
		if len(others) > 0 {
			rest(others)
		}
		return nil
	})
	for _, line := range log {
		c.model.Apply(line)
	}
	return c, log, err
}

func onEveryCore[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

// Receipts checks the stubs' streams in dirs against the fifth promise. It counts the
// segments asked for, and the requests that could not be judged, as a [Report] does.
func (a Apart) Receipts(dirs []recording.Dir, faults int) (found Found, checked, unchecked int, err error) {
	var paths []string
	var shards []shard
	for _, dir := range dirs {
		paths, shards = append(paths, dir.Sub(recording.StubReceipts).Entries("*")...), append(shards, shard{Dir: dir})
	}
	var mu sync.Mutex
	asked := map[receipt.Name]bool{}
	if err := onEveryCore(paths, func(path string) error {
		file, err := jsonl.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		names, err := receipt.Names(file)
		mu.Lock()
		defer mu.Unlock()
		for name := range maps.Values(names) {
			asked[name] = true
		}
		return err
	}); err != nil {
		return found, 0, 0, err
	}
	c, _, err := a.open(asked, nil)
	if err != nil {
		return found, 0, 0, err
	}
	c.shards, c.report.Faults = shards, faults
	err = c.checkReceipts()
	return c.found(), c.report.Receipts, c.report.UncheckedReceipts, err
}
