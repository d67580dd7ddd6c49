package placement

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
)

// MaxFactBytes bounds a fact's key and value together, so that any fact fits in a checkpoint's chunk.
const MaxFactBytes = 32 << 20

// Fact is something that the store records beside the placement, and that routers
// have no use for. In a delta, an empty Value deletes the fact.
//
// Internal use only.
type Fact struct{ Key, Value string }

// Fact returns the value recorded under key, or "". A snapshot without origins has no facts.
//
// Internal use only.
func (s *Snapshot) Fact(key string) string {
	if s.facts.tree == nil {
		return ""
	}
	value, _ := s.facts.tree.Get(key)
	return value
}

// Facts yields the keys that begin with prefix, in order, with their values.
//
// Internal use only.
func (s *Snapshot) Facts(prefix string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		if s.facts.tree != nil {
			s.facts.tree.Ascend(prefix, func(key, value string) bool { return strings.HasPrefix(key, prefix) && yield(key, value) })
		}
	}
}

// factsDegree gives nodes of up to 31 facts. A version copies each node that it touches.
const factsDegree = 16

// facts is an immutable map. Its zero value is empty.
//
// A burst of changes leaves a million facts, which the collector marks in every cycle.
// So each is one object with no pointers; a radix tree took about eight. See journal/burst.md.
type facts struct {
	tree *btree.Map[string, string] // nil when empty
	sum  uint64                     // of each fact's hash
}

// with applies edits in order.
func (f facts) with(edits []Fact) (facts, error) {
	if len(edits) == 0 {
		return f, nil
	}
	if f.tree == nil {
		f.tree = btree.NewMap[string, string](factsDegree)
	} else {
		shared := *f.tree // Copy writes to its receiver, which others may be reading.
		f.tree = shared.Copy()
	}
	for _, edit := range edits {
		if edit.Key == "" || len(edit.Key)+len(edit.Value) > MaxFactBytes {
			return facts{}, fmt.Errorf("%w: the fact %.100q has no key, or is over %d bytes", ErrInvalid, edit.Key, MaxFactBytes)
		}
		var old string
		if edit.Value == "" {
			old, _ = f.tree.Delete(edit.Key)
		} else {
			both := edit.Key + edit.Value // A copy, since they may be parts of something far larger.
			old, _ = f.tree.Set(both[:len(edit.Key)], both[len(edit.Key):])
		}
		f.sum += edit.hash() - Fact{edit.Key, old}.hash()
	}
	if f.tree.Len() == 0 {
		f.tree = nil
	}
	return f, nil
}

// hash is zero for a fact that is absent.
func (f Fact) hash() uint64 {
	if f.Value == "" {
		return 0
	}
	return xxh3.HashStringSeed(f.Value, xxh3.HashString(f.Key))
}

func (s *Snapshot) eachFact(yield func(Fact) bool) bool {
	for key, value := range s.Facts("") {
		if !yield(Fact{key, value}) {
			return false
		}
	}
	return true
}

func (s *Snapshot) verifyFacts() error {
	var sum uint64
	for key, value := range s.Facts("") {
		sum += Fact{key, value}.hash()
	}
	if sum != s.facts.sum {
		return fmt.Errorf("%w: the store's facts", ErrDigest)
	}
	return nil
}

func appendFact(b []byte, f Fact) []byte { return appendString(appendString(b, f.Key), f.Value) }

func (d *decoder) fact() Fact { return Fact{Key: d.Text(), Value: d.Text()} }

func (d *Delta) appendFacts(b []byte) []byte {
	b = appendCount(le.AppendUint64(b, d.factsSum), len(d.Facts))
	for _, f := range d.Facts {
		b = appendFact(b, f)
	}
	return b
}

func (d *decoder) facts(delta *Delta) {
	delta.factsSum = d.fixed64()
	delta.Facts = list[Fact](d, 3)
	for i := range delta.Facts {
		delta.Facts[i] = d.fact()
	}
}

// facts loads the current chunk and those after it, for as long as they hold facts.
func (ld *loader) facts(s *Snapshot) error {
	for ld.kind == chunkFacts {
		var edits []Fact
		for ld.body.Len() > 0 && ld.body.Err() == nil {
			edits = append(edits, ld.body.fact())
		}
		err := ld.body.finish()
		if err != nil {
			return err
		}
		if s.facts, err = s.facts.with(edits); err != nil {
			return fmt.Errorf("%w: %w", ErrEncoding, err)
		}
		if err := ld.next(); err != nil {
			return err
		}
	}
	if s.facts.sum != ld.factsSum {
		return fmt.Errorf("%w: the store's facts", ErrDigest)
	}
	return nil
}
