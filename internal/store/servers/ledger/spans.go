package ledger

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
)

// span is the ids from first to last.
type span struct{ first, last placement.SegmentID }

// spans is a set of segment ids, as spans that are in order and do not touch.
type spans []span

// overlaps reports whether the set has any id that ref stands for.
func (s spans) overlaps(ref Ref) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].last >= ref.ID })
	return i < len(s) && s[i].first <= ref.LastID()
}

// joined makes a set of any spans, in place. If it would have over limit, it also takes in the ids of the narrowest gaps.
func joined(all []span, limit int) spans {
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for gap := uint64(1); ; gap = 2*gap + 1 {
		set := all[:0]
		for _, s := range all {
			if n := len(set) - 1; n >= 0 && s.first-min(s.first, gap) <= set[n].last {
				set[n].last = max(set[n].last, s.last)
			} else {
				set = append(set, s)
			}
		}
		if all = set; len(set) <= limit {
			return set
		}
	}
}

// MarshalText writes each bound as its distance from the one before, in varints and then base64.
func (s spans) MarshalText() ([]byte, error) {
	var b []byte
	var at placement.SegmentID
	for _, one := range s {
		b = binary.AppendUvarint(b, one.first-at)
		b = binary.AppendUvarint(b, one.last-one.first)
		at = one.last
	}
	return base64.StdEncoding.AppendEncode(nil, b), nil
}

func (s *spans) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	var at placement.SegmentID
	bound := func() placement.SegmentID {
		distance, n := binary.Uvarint(b)
		if n <= 0 {
			err = errors.New("a set of ids is malformed")
			return 0
		}
		b, at = b[n:], at+distance
		return at
	}
	*s = make(spans, 0, len(b)/2)
	for err == nil && len(b) > 0 {
		*s = append(*s, span{bound(), bound()})
	}
	return err
}
