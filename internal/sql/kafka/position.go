package kafka

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/records"
)

// Position is a point between two records of a partition.
type Position struct {
	// Offset is that of the next record.
	Offset int64
	// Epoch is that of the record before it. An unclean election gives offsets to other records, but never under the same epoch.
	Epoch Epoch
}

// Epoch is one more than Kafka's number for a leader's term, so the zero value is unknown.
type Epoch int32

func epochOf(kafkas int32) Epoch { return Epoch(max(kafkas, -1) + 1) }

// kafkas is -1 for an unknown one.
func (e Epoch) kafkas() int32 { return int32(e) - 1 }

// Span is the offsets that one fetch has passed.
type Span struct {
	From Position
	// To is past any transactions' markers and aborted records.
	To int64
	// terms has the first offset and the epoch of each batch whose epoch is not that of the one before.
	terms []Position
	// left is that of the place that was fetched: see [Place.left].
	left Position
}

// repeats reports whether the table had read the record at an offset before it went back. One offset and one epoch name one record.
func (s Span) repeats(offset int64) bool {
	return offset < s.left.Offset && s.At(offset+1).Epoch == s.left.Epoch
}

// partedFrom takes the end of the last epoch that the leader shares with the reader, and says where its unread records begin.
func (s Span) partedFrom(end Position) Parted {
	read := s.From.Offset
	if end.Epoch == s.left.Epoch {
		read = s.left.Offset
	}
	return Parted{Position{min(end.Offset, read), end.Epoch}}
}

// At returns the position of one of its offsets, or of To.
func (s Span) At(offset int64) Position {
	at := Position{offset, s.From.Epoch}
	for _, term := range s.terms {
		if term.Offset < offset {
			at.Epoch = term.Epoch
		}
	}
	return at
}

// Follows reports whether it has the record that comes next at a position, and not one that took its offset in an election.
func (s Span) Follows(p Position) bool {
	if p.Offset < s.From.Offset || p.Offset >= s.To {
		return false
	}
	own := s.At(p.Offset).Epoch
	return own == p.Epoch || own == 0 || p.Epoch == 0
}

// Gap is offsets of a partition that its table has gone on without. The zero value is none.
type Gap struct {
	Log  records.Log
	From Position
	To   int64
}

func (g Gap) String() string {
	if g == (Gap{}) {
		return ""
	}
	return fmt.Sprintf("%s-%d-%d-%d", g.Log, g.From.Offset, g.From.Epoch, g.To)
}

// parseGap leaves it to its caller to compare the result with the text.
func parseGap(text string) (g Gap) {
	log, rest, _ := strings.Cut(text, "-")
	g.Log = records.Log(log)
	_, _ = fmt.Sscanf(rest, "%d-%d-%d", &g.From.Offset, &g.From.Epoch, &g.To)
	return g
}
