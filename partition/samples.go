package partition

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A function that is not the producer's sends a query to the wrong segments, and nothing in the
// answer shows it. So keys prune only by schemes that the producer's own samples have agreed with.

// MinSamples is how many keys it takes to check a scheme. Two functions that differ
// only in their normalizers agree on half of all keys, and so on this many once in a million.
const MinSamples = 20

// Samples gives, for some keys, the partition in which their producer puts each.
type Samples map[string]int32

// Places reports whether s can give a key its partition.
func (s Scheme) Places() bool { return s.Count > 0 && s.Function.Known() }

// check says why s does not put a key in a partition.
func (s Scheme) check(key string, partition int32) error {
	own, err := s.Function.Of(key, s.Count)
	if err == nil && own != partition {
		return fmt.Errorf("the producer put key %.100q in partition %d, and %v puts it in %d", key, partition, s, own)
	}
	return err
}

func (s Scheme) checkAll(samples Samples) error {
	for _, key := range slices.Sorted(maps.Keys(samples)) {
		if err := s.check(key, samples[key]); err != nil {
			return err
		}
	}
	return nil
}

// has reports whether some of the table's segments may follow s.
func (l Layout) has(s Scheme) bool { return s == l.Scheme || slices.Contains(l.Former, s) }

// Checked returns those of the table's schemes that samples have agreed with.
func (l Layout) Checked() Schemes {
	return slices.DeleteFunc(slices.Concat(Schemes{l.Scheme}, l.With(Scheme{})), l.unchecked)
}

// unchecked makes no list, since every query by keys calls it.
func (l Layout) unchecked(s Scheme) bool {
	for word := range strings.FieldsSeq(l.checked) {
		function, count, _ := strings.Cut(word, "/")
		if checked, err := ParseScheme(function, count); err == nil && checked == s {
			return !s.Places()
		}
	}
	return true
}

// Prunes reports whether a query's keys can rule out segments.
func (l Layout) Prunes() bool {
	return l.Places() && !l.unchecked(l.Scheme) && !slices.ContainsFunc(l.Former, l.unchecked)
}

// Agreeing returns the scheme that all the samples agree with: the current one, or else a former one that is unchecked.
func (l Layout) Agreeing(samples Samples) (Scheme, error) {
	if len(samples) < MinSamples {
		return Scheme{}, fmt.Errorf("it takes %d different keys to check a function, and there are %d", MinSamples, len(samples))
	}
	if !l.Places() {
		return Scheme{}, errors.New("the table has no function and count")
	}
	err := l.checkAll(samples)
	if err == nil {
		return l.Scheme, nil
	}
	for _, former := range l.Former {
		if l.unchecked(former) && former.checkAll(samples) == nil {
			return former, nil
		}
	}
	return Scheme{}, err
}

// CheckKey says why no scheme of the table puts a key in a partition. One with no function may put it anywhere.
func (l Layout) CheckKey(key string, partition int32) error {
	allows := func(s Scheme) bool { return !s.Places() || s.check(key, partition) == nil }
	if allows(l.Scheme) || slices.ContainsFunc(l.Former, allows) {
		return nil
	}
	return l.check(key, partition)
}

// ContradictedBy reports whether l has a check, though none of its schemes puts a key where the producer has.
// An empty key stands for one that is not known.
func (l Layout) ContradictedBy(key string, partition int32) bool {
	stray := partition >= l.LargestCount() || key != "" && l.CheckKey(key, partition) != nil
	return stray && l.checked != ""
}

// Doubts reports whether l has a scheme, and no check of it.
func (l Layout) Doubts(s Scheme) bool { return l.has(s) && l.unchecked(s) }

// CheckedWith returns the checked schemes of a table that takes in segments of another
// layout. A scheme that both have must be checked in both, since their producers may differ.
func (l Layout) CheckedWith(other Layout) (checked Schemes) {
	for _, s := range slices.Concat(l.Checked(), other.Checked()) {
		if !l.Doubts(s) && !other.Doubts(s) && !slices.Contains(checked, s) {
			checked = append(checked, s)
		}
	}
	return checked
}
