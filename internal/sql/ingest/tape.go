package ingest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/protocol/records"
	"github.com/tidemark/tidemark/internal/sql/kafka"
)

// tape keeps what Kafka has sent of one partition until the table has it sealed. It has records and not rows, so it outlasts
// any sealer, and serves any rule. Nothing that has been read is thus lost when Kafka deletes it.
type tape struct {
	kafka     *kafka.Client
	shop      *workshop
	partition int32

	mu    sync.Mutex
	takes []take
	// reel is the file that gets the next take, if there is one yet.
	reel *reel
	// start is the first offset that Kafka was last known to have.
	start int64
}

// take is the reply to one fetch.
type take struct {
	log records.Log
	kafka.Span
	reel       *reel
	at, length int64
	sum        uint64
}

// reel is a file with no name, so neither a kill nor a cleaner of TMPDIR matters to it.
type reel struct {
	*os.File
	size int64
}

var errDamaged = errors.New("its own disk has changed or lost what it had stored")

// fetch returns the records at a place, from the tape if that has them, and else from Kafka.
func (t *tape) fetch(ctx context.Context, p kafka.Place) (_ kafka.Fetched, replayed bool, _ error) {
	if fetched, found := t.replay(p.Log(), p.Position, records.Endless); found {
		return fetched, true, nil
	}
	fetched, err := t.kafka.Fetch(ctx, p)
	if err != nil {
		return fetched, false, err
	}
	t.noteStart(fetched.Start)
	if fetched.To > p.Offset {
		if err := t.record(p.Log(), fetched); err != nil {
			return fetched, false, fmt.Errorf("storing the records from %s: %w", p.Where(), err)
		}
	}
	return fetched, false, nil
}

func (t *tape) noteStart(start int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.start = start
}

func (t *tape) record(log records.Log, fetched kafka.Fetched) error {
	reply := fetched.Bytes()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reel == nil {
		file, err := t.shop.newUnnamed()
		if err != nil {
			return err
		}
		t.reel = &reel{File: file}
	}
	if _, err := t.reel.WriteAt(reply, t.reel.size); err != nil {
		return err
	}
	t.takes = append(t.takes, take{log, fetched.Span, t.reel, t.reel.size, int64(len(reply)), xxh3.Hash(reply)})
	t.reel.size += int64(len(reply))
	return nil
}

// find returns the index of the take that goes on from a position, or -1.
func (t *tape) find(log records.Log, from kafka.Position) int {
	return slices.IndexFunc(t.takes, func(k take) bool { return k.Follows(from) && k.log == log })
}

// replay returns one take's records from a position up to an offset. It forgets a take that is damaged.
func (t *tape) replay(log records.Log, from kafka.Position, to int64) (_ kafka.Fetched, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := t.find(log, from); i >= 0; i = t.find(log, from) {
		k := t.takes[i]
		reply := make([]byte, k.length)
		if _, err := k.reel.ReadAt(reply, k.at); err == nil && xxh3.Hash(reply) == k.sum {
			if fetched, err := t.kafka.Replay(reply, t.partition, k.Span, from.Offset, to); err == nil && fetched.To > from.Offset {
				fetched.Start = t.start
				return fetched, true
			}
		}
		t.forget(func(other take) bool { return other.reel == k.reel && other.at == k.at })
	}
	return kafka.Fetched{}, false
}

// held returns where the first record of a gap is that the tape lacks, or else the gap's end.
func (t *tape) held(g kafka.Gap) (end kafka.Position) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for end = g.From; end.Offset < g.To; {
		i := t.find(g.Log, end)
		if i < 0 {
			break
		}
		end = t.takes[i].At(min(t.takes[i].To, g.To))
	}
	return end
}

// keep forgets every take that has no offset of some gaps.
func (t *tape) keep(wanted []kafka.Gap) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forget(func(k take) bool {
		return !slices.ContainsFunc(wanted, func(g kafka.Gap) bool { return k.To > g.From.Offset && k.From.Offset < g.To && k.log == g.Log })
	})
}

// forget closes each reel that has no take left. Later takes go to a new one, so that the present one can follow.
func (t *tape) forget(unwanted func(take) bool) {
	emptied := map[*reel]bool{}
	t.takes = slices.DeleteFunc(t.takes, func(k take) bool {
		gone := unwanted(k)
		if gone {
			emptied[k.reel] = true
		}
		return gone
	})
	if t.reel != nil && (emptied[t.reel] || len(t.takes) == 0) {
		emptied[t.reel], t.reel = true, nil
	}
	for r := range emptied {
		if !slices.ContainsFunc(t.takes, func(k take) bool { return k.reel == r }) {
			_ = r.Close() // Nothing in it is wanted.
		}
	}
}

// onward is all of a place's records.
func onward(p kafka.Place) kafka.Gap {
	return kafka.Gap{Log: p.Log(), From: p.Position, To: records.Endless}
}

// tapeOf returns a partition's.
func (in *Ingester) tapeOf(partition int32) *tape {
	if in.tapes[partition] == nil {
		in.tapes[partition] = &tape{kafka: in.Kafka, shop: in.shop, partition: partition}
	}
	return in.tapes[partition]
}

// trimTapes leaves the records that are not sealed: those of growing segments, listed or proposed, and of their gaps.
func (in *Ingester) trimTapes() {
	wanted := map[int32][]kafka.Gap{}
	for _, g := range slices.Concat(in.table.growing, in.proposed) {
		wanted[g.Partition] = append(wanted[g.Partition], onward(g.Place), g.Gap)
	}
	for partition, t := range in.tapes {
		t.keep(wanted[partition])
	}
}
