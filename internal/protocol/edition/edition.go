// Package edition says which builds read a placement rightly.
//
// Each release that gives the placement a new meaning is a new edition, and each
// follower tells members its own. The store refuses a change that needs a later
// edition than some connected node has, and serves no follower that would misread
// what is there already.
//
// This package lists what the earlier editions knew. Whatever it does not list needs
// [Current], so a new setting or partition function is guarded without a line here.
package edition

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Edition numbers what a build understands. Later ones understand all of the earlier.
type Edition uint64

// The editions, with the releases that have them.
const (
	First   Edition = 1 // 00c2b0e
	Second  Edition = 2 // abcc96d
	Third   Edition = 3 // a98e576
	Current Edition = 4
)

// Need is the earliest edition that reads something rightly.
type Need struct {
	Edition Edition
	What    string // The part that needs it, for a message.
}

func (n *Need) raise(e Edition, format string, args ...any) {
	if e > max(n.Edition, First) {
		*n = Need{e, fmt.Sprintf(format, args...)}
	}
}

// OfDelta returns what a node needs to apply a delta and answer from the result.
func OfDelta(d *placement.Delta) (need Need) {
	for i := range d.Tables {
		td := &d.Tables[i]
		if placement.IsStaged(td.Name) {
			need.raise(Third, "an import or revert of over 1 MiB, which is staged beside table %q", placement.TableOf(td.Name))
			continue
		}
		need.includeSettings(td.Name, td.Settings)
		if slices.ContainsFunc(td.Put, hasSize) {
			need.raise(Third, "a segment's bytes in table %q", td.Name)
		}
		if slices.ContainsFunc(td.Put, isGrowing) {
			need.raise(Third, "a growing segment in table %q", td.Name)
		}
		if slices.ContainsFunc(td.Put, hasOrigin) {
			need.raise(Second, "a segment's content, uri or digest in table %q", td.Name)
		}
	}
	return need
}

func hasSize(s placement.Segment) bool { return s.Bytes != 0 }

func isGrowing(s placement.Segment) bool { return s.Growing }

func hasOrigin(s placement.Segment) bool { return s.Content != "" || s.URI != "" || s.DataDigest != 0 }

// OfSnapshot returns what a follower needs to answer from the named tables, or from
// all if none is named. It covers only what could be misread: a follower that
// cannot decode a checkpoint refuses queries by itself.
func OfSnapshot(s *placement.Snapshot, tables []string) (need Need) {
	for t := range s.Tables() {
		if len(tables) == 0 || slices.Contains(tables, t.Name()) {
			need.includeSettings(t.Name(), t.Settings())
			need.includeBoundary(s, t)
		}
	}
	return need
}

// includeBoundary allows for editions that work a hybrid table's boundary out in another way. They
// are needed only while that gives another time, so that most tables can be read throughout an upgrade.
func (n *Need) includeBoundary(s *placement.Snapshot, t *placement.Table) {
	historyName, liveName, hybrid := plan.HalvesOf(t.Settings())
	if !hybrid || t.Settings()[plan.SettingBoundary] != "" {
		return
	}
	history, live := s.Table(historyName), s.Table(liveName)
	boundary, err := plan.Boundary(t.Settings(), history, live)
	if err != nil || history.Len() == 0 {
		return
	}
	if lagged, _ := plan.LaggedEnd(t.Settings(), history); lagged != boundary {
		n.raise(Third, "the boundary of hybrid table %q, which its live table's start sets", t.Name())
	}
	guessing := maps.Clone(t.Settings())
	delete(guessing, plan.SettingWholeFrom)
	if guessed, _ := plan.Boundary(guessing, history, live); guessed != boundary {
		n.raise(Current, "the boundary of hybrid table %q, which %s sets", t.Name(), plan.SettingWholeFrom)
	}
}

func (n *Need) includeSettings(table string, settings placement.Attrs) {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		n.raise(OfSetting(name, settings[name]), "the setting %s=%s of table %q", name, settings[name], table)
	}
}

// OfSetting returns the earliest edition whose routers obey a table setting, or lose
// nothing by ignoring it.
func OfSetting(name, value string) Edition {
	switch name {
	case "prefer_zone", "prefer_tier", "quota_qps":
		return First
	case "replicas", "group_size", "retention": // For the balancer.
		return First
	case "partition_count": // The first edition takes no keys.
		return First
	case "policy":
		return editionIf(slices.Contains([]string{"fewest_servers", "balanced", "strict_groups"}, value), First)
	case "partition_function":
		return ofFunction(value, First)
	case "partition_former":
		need := Second
		for scheme := range strings.FieldsSeq(value) {
			function, _, _ := strings.Cut(scheme, "/")
			need = max(need, ofFunction(function, Second))
		}
		return need
	case "require_zone", "require_tier", "history_table", "live_table", "boundary", "boundary_lag":
		return Second
	case "whole_from": // See includeBoundary.
		return First
	case "end_slack", "max_lag", "client_quota_qps":
		return Third
	}
	return editionIf(strings.HasPrefix(name, "x_"), First)
}

func editionIf(known bool, since Edition) Edition {
	if known {
		return since
	}
	return Current
}

// ofFunction returns the earliest edition, from least on, that knew a partition function and its options.
func ofFunction(text string, least Edition) Edition {
	functions := []string{"", "murmur", "murmur2", "murmur3", "fnv", "modulo", "hashcode", "bytearray", "boundedcolumnvalue"}
	options := []string{"variant", "seed", "useRawBytes", "partitionIdNormalizer", "columnValues", "columnValuesDelimiter"}
	name, query, _ := strings.Cut(text, "?")
	given, err := url.ParseQuery(query)
	for _, option := range options {
		given.Del(option)
	}
	if name = strings.ToLower(name); name == "crc32" || given.Has("keyType") {
		least = Third
	}
	given.Del("keyType")
	return editionIf(err == nil && len(given) == 0 && (name == "crc32" || slices.Contains(functions, name)), least)
}
