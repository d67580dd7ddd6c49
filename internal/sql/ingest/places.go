package ingest

// Servers can load a growing segment only while Kafka has its start. So an arrangement that must replace one whose start has gone
// first seals what the tape has of it. If that does not reach what Kafka has, only an operator's word lets the table go on.
// The new place then names the gap, so that another ingester, whose tape is longer, can fill it.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

// recordedPlaces returns that of each partition's growing segment.
func (t *table) recordedPlaces() ([]kafka.Place, error) {
	places, seen, begun := make([]kafka.Place, len(t.growing)), map[int32]bool{}, 0
	for _, g := range t.growing {
		begun = max(begun, int(g.Partitions)) // So many have had a growing segment, and none may begin twice.
		if int(g.Partition) < len(places) {
			places[g.Partition], seen[g.Partition] = g.Place, true
		}
	}
	if len(seen) != begun || len(places) != begun || begun == 0 {
		return nil, errors.New("its growing segments were changed by hand, and they were the record of its offsets: revert that change, or drop the table")
	}
	return places, nil
}

// survey is what Kafka has.
type survey struct {
	topic kafka.Topic
	// starts has each partition's first offset.
	starts []int64
	// deleted says that there is no topic, and that an operator has said to go on without it.
	deleted bool
}

func (in *Ingester) survey(ctx context.Context) (s survey, err error) {
	if s.topic, err = in.Kafka.Topic(ctx, in.Topic); errors.Is(err, kafka.ErrNoTopic) && in.table.isOf(in.Topic) && (in.table.skips() || in.table.isClosed()) {
		return survey{deleted: true}, nil
	} else if err != nil {
		return s, err
	}
	s.starts, err = in.Kafka.Starts(ctx, s.topic)
	for partition, start := range s.starts {
		in.tapeOf(int32(partition)).noteStart(start) //nolint:gosec // Kafka counts them in 32 bits.
	}
	return s, err
}

// layout is where each partition's growing segment should start, and what the same change must seal from the tapes.
type layout struct {
	places  []kafka.Place
	rescues []rescue
}

// rescue is records that a tape has.
type rescue struct {
	partition int32
	kafka.Gap
}

// fill has the change seal what the tape has of a gap, and returns where that ends.
func (l *layout) fill(t *tape, g kafka.Gap) kafka.Position {
	end := t.held(g)
	if end.Offset > g.From.Offset {
		l.rescues = append(l.rescues, rescue{t.partition, kafka.Gap{Log: g.Log, From: g.From, To: end.Offset}})
	}
	return end
}

// narrow does the same, and returns the gap that is left.
func (l *layout) narrow(t *tape, g kafka.Gap) kafka.Gap {
	if g.From = l.fill(t, g); g.From.Offset >= g.To {
		return kafka.Gap{}
	}
	return g
}

// layOut passes over no record, unless an operator has said so. Its caller has left the topic's id and partitions out of the rule.
func (in *Ingester) layOut(ctx context.Context, s survey, rule kafka.Rule, recorded []kafka.Place) (l layout, err error) {
	rule.ID, rule.Partitions = s.topic.ID, s.topic.Partitions()
	recorded = slices.Clone(recorded)
	for i := range recorded {
		recorded[i].Gap = l.narrow(in.tapeOf(recorded[i].Partition), recorded[i].Gap)
	}
	switch {
	case recorded == nil:
		for partition := range rule.Partitions {
			l.places = append(l.places, kafka.Place{Rule: rule, Partition: partition, Position: kafka.Position{Offset: s.starts[partition]}})
		}
	case s.deleted:
		rule.ID, rule.Partitions = recorded[0].ID, recorded[0].Partitions
		for _, p := range recorded {
			p.Position = l.fill(in.tapeOf(p.Partition), onward(p))
			p.Rule, p.Closed = rule, true
			l.places = append(l.places, p)
		}
	default:
		err = in.layOutTopic(ctx, &l, s, rule, recorded)
	}
	for i := 0; err == nil && i < len(l.places); i++ {
		l.places[i], err = writable(l.places[i], in.table.format)
	}
	return l, err
}

func (in *Ingester) layOutTopic(ctx context.Context, l *layout, s survey, rule kafka.Rule, recorded []kafka.Place) error {
	remade := s.topic.CheckID(recorded[0])
	switch {
	case remade != nil && !in.table.skips() && !in.table.isClosed():
		return remade
	case remade == nil && len(s.starts) < len(recorded):
		return errors.New("a broker does not know all of the topic's partitions yet")
	case remade != nil:
		for i, p := range recorded {
			recorded[i] = kafka.Place{Rule: rule, Partition: p.Partition, Gap: l.narrow(in.tapeOf(p.Partition), onward(p))}
		}
	}
	for partition := range rule.Partitions {
		was := kafka.Place{Rule: rule, Partition: partition} // A new partition begins at 0.
		if int(partition) < len(recorded) {
			was = recorded[partition]
		}
		p, err := in.goOn(ctx, l, s, was, rule)
		if err != nil {
			return err
		}
		l.places = append(l.places, p)
	}
	return nil
}

// goOn returns the place that follows one of the present topic.
func (in *Ingester) goOn(ctx context.Context, l *layout, s survey, was kafka.Place, rule kafka.Rule) (kafka.Place, error) {
	p, tape, start := was, in.tapeOf(was.Partition), s.starts[was.Partition]
	p.Rule, p.Closed = rule, false
	if !in.table.skips() && p.Offset >= start {
		return p, nil
	}
	unread := p
	unread.Position = tape.held(onward(p))
	if unread.Offset < start {
		if !in.table.skips() {
			return p, fmt.Errorf("%w: offsets %d to %d of partition %d were deleted before they were sealed", kafka.ErrLost, unread.Offset, start-1, p.Partition)
		}
		// Of a topic that was made again no tape has a record yet, so the gap stays that of the old one.
		if in.table.growing[0].ID == p.ID {
			p.Gap = l.narrow(tape, kafka.Gap{Log: p.Log(), From: p.Position, To: start})
		}
		p.Position = kafka.Position{Offset: start}
		return p, nil
	}
	if in.table.skips() {
		switch back, parted, err := in.parting(ctx, s, unread); {
		case err != nil:
			return p, err
		case parted:
			// With no epoch, a tape could take the new records for the old.
			if p.Gap = l.narrow(tape, onward(p)); p.Gap.From.Epoch == 0 {
				p.Gap = kafka.Gap{}
			}
			if p.Position, p.Rewinds = back, p.Rewinds+1; back.Offset <= start {
				p.Position = kafka.Position{Offset: start} // Kafka has no record before it, so no epoch either.
			}
			return p, nil
		}
	}
	// A segment that stays as it is has a sealer, which is quicker.
	if p.Offset < start && !in.table.lists(p) {
		p.Position = l.fill(tape, onward(p))
	}
	return p, nil
}

// parting returns where the partition's records begin to be others than those before a place, if they do.
func (in *Ingester) parting(ctx context.Context, s survey, p kafka.Place) (_ kafka.Position, parted bool, _ error) {
	_, err := in.Kafka.Fetch(ctx, p)
	if at, is := errors.AsType[kafka.Parted](err); is {
		return at.Position, true, nil
	}
	if errors.Is(err, kafka.ErrLost) { // With no epoch, all that shows is a partition that ends too soon.
		if end, unknown := in.Kafka.End(ctx, s.topic, p.Partition); unknown == nil && end < p.Offset {
			return kafka.Position{Offset: end}, true, nil
		}
	}
	return kafka.Position{}, false, err
}

// writable returns what the last release's servers and ingesters can read of a place, for as long as they may run.
func writable(p kafka.Place, format uint64) (kafka.Place, error) {
	if format >= upgrade.Format8 {
		return p, nil
	}
	if p.Closed || p.Rewinds > 0 {
		return p, errors.New("it cannot go on until the upgrade has finished: run `tidemark upgrade finish`")
	}
	p.Epoch, p.Gap = 0, kafka.Gap{}
	return p, nil
}
