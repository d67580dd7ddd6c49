package partition

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Scheme is one way to partition a table. A Count of 0 means that there is none.
type Scheme struct {
	Function Function
	Count    int32
}

// ParseScheme reads a function and a count, either of which may be empty.
func ParseScheme(function, count string) (s Scheme, err error) {
	if function != "" {
		s.Function, err = Parse(function)
	}
	if count == "" || err != nil {
		return s, err
	}
	n, err := strconv.ParseInt(count, 10, 32)
	if err != nil || n < 1 {
		return s, fmt.Errorf("%q is not a count of partitions, from 1 to 2147483647", count)
	}
	s.Count = int32(n)
	return s, nil
}

// String is FUNCTION/COUNT.
func (s Scheme) String() string { return fmt.Sprintf("%v/%d", s.Function, s.Count) }

// Schemes lists the schemes that a table had before its current one. A segment
// does not say which of them gave it its number, so a query allows for all.
type Schemes []Scheme

// ParseSchemes reads what [Schemes.String] writes.
func ParseSchemes(text string) (Schemes, error) {
	var list Schemes
	for word := range strings.FieldsSeq(text) {
		function, count, _ := strings.Cut(word, "/")
		if count == "" {
			return nil, fmt.Errorf("%q is not FUNCTION/COUNT", word)
		}
		s, err := ParseScheme(function, count)
		if err != nil {
			return nil, err
		}
		list = append(list, s)
	}
	return list, nil
}

// String lists the schemes with spaces between.
func (list Schemes) String() string {
	words := make([]string, len(list))
	for i, s := range list {
		words[i] = s.String()
	}
	return strings.Join(words, " ")
}

// Layout is all that is known of how a table's segments are partitioned.
type Layout struct {
	Scheme
	Former  Schemes
	checked string // As [Schemes.String] writes them.
}

// The table settings that hold a [Layout].
const (
	SettingFunction = "partition_function"
	SettingCount    = "partition_count"
	SettingFormer   = "partition_former"
	SettingChecked  = "partition_checked"
)

// ParseLayout reads a table's settings.
func ParseLayout(settings map[string]string) (l Layout, err error) {
	l.Scheme, err = ParseScheme(settings[SettingFunction], settings[SettingCount])
	if err != nil {
		return l, err
	}
	l.checked = settings[SettingChecked]
	l.Former, err = ParseSchemes(settings[SettingFormer])
	return l, err
}

// OfKeys appends to dst each partition number that a segment with one of keys
// can have. If any number can, it returns dst as it was.
func (l Layout) OfKeys(dst []int32, keys []string) ([]int32, error) {
	start := len(dst)
	for _, key := range keys {
		p, err := l.Function.Of(key, l.Count)
		if err != nil {
			return dst[:start], err
		}
		dst = append(dst, p)
	}
	for _, former := range l.Former {
		// A key is spelt for the current function, so one that reads spellings in another way cannot place it.
		if !former.Function.Known() || former.Function.hexKeys != l.Function.hexKeys {
			return dst[:start], nil
		}
		for _, key := range keys {
			p, err := former.Function.Of(key, former.Count)
			if err != nil { // Its producer may have put such a key anywhere.
				return dst[:start], nil
			}
			dst = append(dst, p)
		}
	}
	return dst, nil
}

// maxWidened is where a list of partitions costs more than it saves.
const maxWidened = 1 << 16

// Widen appends to dst each partition number that can share a key with one of
// partitions. If any number can, it returns dst as it was.
//
// One function gives a key partitions that agree modulo the counts' greatest
// common divisor: with 8 and then 16 partitions, 3 and 11 go together. That
// holds whichever of the counts the caller has used.
func (l Layout) Widen(dst, partitions []int32) []int32 {
	if len(l.Former) == 0 || len(partitions) == 0 {
		return append(dst, partitions...)
	}
	if l.Count == 0 { // Newer segments may have any number, by any rule.
		return dst
	}
	divisor := l.Count
	for _, former := range l.Former {
		if !l.Function.Known() || former.Function != l.Function {
			return dst
		}
		divisor = gcd(divisor, former.Count)
	}
	end := int64(l.LargestCount())
	if divisor == 1 || int64(len(partitions))*(end/int64(divisor)) > maxWidened {
		return dst
	}
	for _, p := range partitions {
		for q := int64(p % divisor); q < end; q += int64(divisor) {
			dst = append(dst, int32(q))
		}
	}
	return dst
}

func gcd(a, b int32) int32 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// LargestCount is the most partitions that any of the table's schemes has.
func (l Layout) LargestCount() int32 {
	largest := l.Count
	for _, former := range l.Former {
		largest = max(largest, former.Count)
	}
	return largest
}

// After returns l's former schemes, given that old was the setting just before, for the same segments.
func (l Layout) After(old Scheme) Schemes {
	// To name the function of a table that had only a count changes nothing.
	if !old.Function.Known() && old.Count == l.Count {
		old = Scheme{}
	}
	return l.With(old)
}

// With returns l's former schemes, given that some segments follow other. If that has
// no function, nothing shows that it is l's, whatever its count.
func (l Layout) With(other Scheme) Schemes {
	former := slices.Clone(l.Former)
	if other.Count > 0 && !slices.Contains(former, other) {
		former = append(former, other)
	}
	return slices.DeleteFunc(former, func(s Scheme) bool { return s == l.Scheme })
}
