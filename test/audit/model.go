package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// segment is what writers have said of one. Replicas are those that should be online, and Offline those
// that a writer switched off. Values are never changed once made.
type segment struct {
	line
	hash uint64
}

func newSegment(l line) *segment {
	sum := sha256.Sum256([]byte(l.Segment))
	return &segment{l, binary.BigEndian.Uint64(sum[:])}
}

func (l line) listed() []string {
	return slices.Sorted(slices.Values(slices.Concat(l.Replicas, l.Offline)))
}

// without returns the line with no replica on the server.
func (l line) without(server string) line {
	is := func(s string) bool { return s == server }
	l.Replicas = slices.DeleteFunc(slices.Clone(l.Replicas), is)
	l.Offline = slices.DeleteFunc(slices.Clone(l.Offline), is)
	return l
}

// sameContent compares all but which of the listed replicas are online.
func sameContent(a, b line) bool { return sameData(a, b) && slices.Equal(a.listed(), b.listed()) }

// sameData compares all but the servers.
func sameData(a, b line) bool {
	return a.key == b.key && a.Rows == b.Rows && sameBound(a.Start, b.Start) && sameBound(a.End, b.End) &&
		sameBound(a.Partition, b.Partition) && a.Content == b.Content && a.URI == b.URI && a.Growing == b.Growing
}

func (q *query) matches(s *segment) bool {
	switch {
	case q.Start != nil && s.End != nil && *s.End <= *q.Start, q.End != nil && s.Start != nil && *q.End <= *s.Start:
		return false
	case q.Segments != nil && !slices.Contains(q.Segments, s.Segment):
		return false
	}
	return s.Partition == nil || len(q.Partitions) == 0 || slices.Contains(q.Partitions, *s.Partition)
}

// effect works out what ops do to the segments that get returns: the new value of each one touched, nil
// if it is dropped. It fails if an op is invalid there. all lists every key that may exist.
func effect(ops []op, get func(key) *segment, all func() []key) (map[key]*segment, error) {
	if overwrites(ops) {
		return nil, errors.New("two lines give one name different data")
	}
	e := edit{map[key]*segment{}, get, all}
	for i, o := range ops {
		if !e.apply(o) {
			return nil, fmt.Errorf("op %d (%s) is invalid", i, o.Op)
		}
	}
	return e.changed, nil
}

type edit struct {
	changed map[key]*segment
	base    func(key) *segment
	all     func() []key
}

func (e edit) get(k key) *segment {
	if s, ok := e.changed[k]; ok {
		return s
	}
	return e.base(k)
}

func (e edit) apply(o op) (valid bool) {
	old := e.get(o.key)
	switch o.Op {
	case "add", "put":
		if old != nil && len(o.listed()) == 0 {
			o.Replicas, o.Offline = old.Replicas, old.Offline
		}
		e.changed[o.key] = newSegment(o.line)
		return o.Op == "put" || old == nil
	case "drop":
		e.changed[o.key] = nil
		return old != nil
	case "replace":
		valid = true
		for _, name := range o.Drop {
			valid = valid && e.apply(op{Op: "drop", line: line{key: key{o.Table, name}}})
		}
		for _, l := range o.Add {
			l.Table = o.Table
			valid = valid && e.apply(op{Op: "add", line: l})
		}
		return valid
	case "move":
		return old != nil && !slices.Contains(old.listed(), o.To) && e.relist(old, o.From, o.To, true)
	case "replica":
		return old != nil && e.relist(old, o.Server, o.Server, o.State == "online")
	case "replicas":
		if old != nil {
			l := old.line
			l.Replicas, l.Offline = o.Replicas, nil
			e.changed[o.key] = newSegment(l)
		}
		return old != nil
	case "drop_table", "retire_server":
		for _, k := range slices.AppendSeq(e.all(), maps.Keys(e.changed)) {
			if s := e.get(k); s != nil && k.Table == o.Table {
				e.changed[k] = nil
			} else if s != nil && slices.Contains(s.listed(), o.Server) {
				e.changed[k] = newSegment(s.without(o.Server))
			}
		}
	}
	return true
}

func (e edit) relist(s *segment, from, to string, online bool) (valid bool) {
	l := s.without(from)
	if online {
		l.Replicas = append(l.Replicas, to)
	} else {
		l.Offline = append(l.Offline, to)
	}
	e.changed[s.key] = newSegment(l)
	return slices.Contains(s.listed(), from)
}

// named lists the segments that ops name.
func named(ops []op) (keys []key) {
	for _, o := range ops {
		if o.Segment != "" {
			keys = append(keys, o.key)
		}
		for _, name := range o.Drop {
			keys = append(keys, key{o.Table, name})
		}
		for _, l := range o.Add {
			keys = append(keys, key{o.Table, l.Segment})
		}
	}
	return keys
}

// history is one thing's value at each version. Before its first entry it has the zero value.
type history[T any] struct {
	versions []int64
	values   []T
}

func (h *history[T]) at(version int64) (value T) {
	if h == nil {
		return value
	}
	if i, _ := slices.BinarySearch(h.versions, version+1); i > 0 {
		return h.values[i-1]
	}
	return value
}

// set appends to the history under k. Versions must not decrease.
func set[K comparable, T any](m map[K]*history[T], k K, version int64, value T) {
	if m[k] == nil {
		m[k] = &history[T]{}
	}
	m[k].versions = append(m[k].versions, version)
	m[k].values = append(m[k].values, value)
}
