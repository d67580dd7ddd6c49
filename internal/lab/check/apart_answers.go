package check

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sort"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
)

// Ack says when the writer had a version acknowledged.
type Ack struct {
	At      recording.Micros
	Version uint64
}

// term is what a segment adds to an answer.
type term struct {
	checksum uint64
	rows     int64
	growing  bool
}

// still is a segment that no version touches. A partition's are sorted by start.
type still struct {
	term
	start, end int64
	reach      int64 // The greatest end so far.
}

// stillKey names a list of them. Growing ones are apart, since one of those would give all after it an endless reach.
type stillKey struct {
	partition int64
	growing   bool
}

type stillTable map[stillKey][]still

func newStillTable(segments []client.Segment) stillTable {
	t := stillTable{}
	for _, s := range segments {
		c := model.ContentOf(s)
		key := stillKey{c.Partition, c.Growing}
		t[key] = append(t[key], still{term: term{model.Checksum(s.Name), c.Rows, c.Growing}, start: c.Start, end: c.End})
	}
	for _, list := range t {
		slices.SortFunc(list, func(a, b still) int { return cmp.Compare(a.start, b.start) })
		reach := int64(math.MinInt64)
		for i := range list {
			reach = max(reach, list[i].end)
			list[i].reach = reach
		}
	}
	return t
}

func (t stillTable) appendMatches(terms []term, q client.Query) []term {
	asked := model.ContentOf(client.Segment{Start: q.Start, End: q.End})
	for key, list := range t {
		if len(q.Partitions) > 0 && key.partition != model.NoPartition && !slices.Contains(q.Partitions, int32(key.partition)) {
			continue
		}
		for i := sort.Search(len(list), func(i int) bool { return list[i].reach > asked.Start }); i < len(list) && list[i].start < asked.End; i++ {
			if list[i].end > asked.Start {
				terms = append(terms, list[i].term)
			}
		}
	}
	return terms
}

// Answers checks the exchanges in files, whose queries must have the stubs' buckets merged. All of a
// router's must be in one file. Their clock is within doubt of that of acks.
//
// It calls see with each, from a goroutine for each file. An answer is overdue if it lacks a change acknowledged
// over 2 s before. That breaks the third promise if its router was connected, which is not known here.
func (a Apart) Answers(files []string, acks []Ack, doubt recording.Micros, see func(x *recording.Exchange, overdue bool)) (Found, error) {
	var mu sync.Mutex
	stills := map[string]stillTable{}
	c, _, err := a.open(map[receipt.Name]bool{}, func(segments []client.Segment) {
		t := newStillTable(segments)
		mu.Lock()
		defer mu.Unlock()
		stills[segments[0].Table] = t
	})
	if err != nil {
		return Found{}, err
	}
	c.model.Index()
	marks := make([]mark, len(acks))
	for i, ack := range acks {
		marks[i] = mark{ack.At + doubt, ack.Version}
	}
	c.acks = newTimeline(marks)
	err = onEveryCore(files, func(path string) (err error) {
		j := shareJudge{checker: c, stills: stills}
		asks, replies := map[string][]mark{}, map[string][]mark{}
		for x := range jsonl.Until(jsonl.ReadFile[recording.Exchange](path, jsonl.Lenient), &err) {
			version := x.Answer.Version
			if rule, err := j.judge(&x); err != nil {
				answer, _ := json.Marshal(x.Answer) // It was decoded from JSON.
				c.flag(rule, "%s at %.3f s: %v: %.500s for %s", x.Router, seconds(x.Sent), err, answer, describe(x.Query))
			}
			see(&x, version != nil && *version < c.acks.before(x.Sent-maxLag).version)
			if version != nil {
				asks[x.Router] = append(asks[x.Router], mark{x.Sent, *version})
				replies[x.Router] = append(replies[x.Router], mark{x.Done, *version})
			}
		}
		for router, asked := range asks {
			shown := newTimeline(replies[router])
			for _, m := range asked {
				if least := shown.before(m.at).version; m.version < least {
					c.flag(Forward, "%s answered a request sent at %.3f s on version %d, after it had answered on %d", router, seconds(m.at), m.version, least)
				}
			}
		}
		return err
	})
	return c.found(), err
}

// shareJudge checks exchanges one at a time, on one goroutine.
type shareJudge struct {
	*checker
	stills  map[string]stillTable
	matches []*model.Match
	terms   []term
}

// judge returns the first rule that x breaks by itself, if the error is set.
func (j *shareJudge) judge(x *recording.Exchange) (Rule, error) {
	a := &x.Answer
	switch served := a.Status == client.Complete || a.Status == client.Partial; {
	case served != (x.HTTP == http.StatusOK):
		return Covers, fmt.Errorf("it came with HTTP %d", x.HTTP)
	case !served:
		return "", nil
	case a.Version == nil || *a.Version < j.model.Base || *a.Version > j.model.Head:
		return Covers, fmt.Errorf("the log has only versions %d to %d", j.model.Base, j.model.Head)
	case *a.Version < j.acks.before(x.Sent-micros(a.AgeMS+1)*recording.Millisecond).version:
		return Freshness, errors.New("it lacks a change acknowledged before the time as of which it claims to be fresh")
	case !a.Stale && *a.Version < j.acks.before(x.Sent-maxLag).version:
		return Freshness, errors.New("it lacks a change acknowledged over 2 s before, and is not marked stale")
	case !a.Stale && micros(a.AgeMS)*recording.Millisecond > maxFresh:
		return Freshness, errors.New("it is not marked stale")
	}
	j.terms = j.stills[x.Query.Table].appendMatches(j.terms[:0], x.Query)
	j.matches = j.model.Select(j.matches[:0], x.Query, *a.Version)
	for _, m := range j.matches {
		j.terms = append(j.terms, term{m.Checksum, m.Rows, m.Growing})
	}
	return Covers, accounts(x.Query, a, j.terms)
}

// accounts says why a does not account for exactly these terms, which it may reorder.
func accounts(q client.Query, a *client.Answer, terms []term) error {
	missing := *cmp.Or(a.Missing, &client.Missing{})
	switch {
	case (a.Status == client.Complete) != (missing.Count == 0) || missing.Count > 0 && !q.AllowPartial:
		return errors.New("its status does not fit what is missing")
	case a.Segments+missing.Count != len(terms) || len(missing.Segments) != min(missing.Count, maxNamed):
		return fmt.Errorf("%d segments match", len(terms))
	}
	for _, named := range missing.Segments {
		checksum := model.Checksum(named.Name)
		i := slices.IndexFunc(terms, func(t term) bool { return t.checksum == checksum })
		if i < 0 {
			return fmt.Errorf("%s is named as missing twice, or does not match", named.Name)
		}
		terms[i] = terms[0]
		terms = terms[1:]
	}
	if missing.Count > maxNamed {
		return nil // The sums cannot be known.
	}

	var sum term
	for _, t := range terms {
		sum = term{sum.checksum + t.checksum, sum.rows + t.rows, sum.growing || t.growing}
	}
	if a.Rows != sum.rows || a.Checksum != fmt.Sprintf("%016x", sum.checksum) {
		return fmt.Errorf("it should have %d rows and the checksum %016x", sum.rows, sum.checksum)
	}
	if (a.Progress != 0) != sum.growing {
		return errors.New("it should have progress exactly if it read a growing segment")
	}
	if q.Payload == nil { // As a probe, which asks for no rows.
		return nil
	}
	var asked stubPayload
	if err := json.Unmarshal(q.Payload, &asked); err != nil || asked.Buckets < 1 {
		return errors.New("the query asks for no buckets")
	}
	got, want := make([]bucket, asked.Buckets), make([]bucket, asked.Buckets)
	for _, t := range terms {
		b := &want[t.checksum%uint64(asked.Buckets)]
		b.segments++
		b.rows += t.rows
	}
	if _, err := (stubPayload{}).add(got, a.Result, nil); err != nil {
		return err
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("its rows should be %v", want)
	}
	return nil
}
