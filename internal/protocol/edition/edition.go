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
)

// Edition numbers what a build understands. Later ones understand all of the earlier.
type Edition uint64

// The editions, with the releases that have them.
const (
	First   Edition = 1 // 00c2b0e
	Second  Edition = 2 // abcc96d
	Current Edition = 3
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
			need.raise(Current, "an import or revert of over 1 MiB, which is staged beside table %q", placement.TableOf(td.Name))
			continue
		}
		need.includeSettings(td.Name, td.Settings)
		if slices.ContainsFunc(td.Put, hasSize) {
			need.raise(Current, "a segment's bytes in table %q", td.Name)
		}
		if slices.ContainsFunc(td.Put, isGrowing) {
			need.raise(Current, "a growing segment in table %q", td.Name)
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
		}
	}
	return need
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
		return editionIf(secondHasFunction(value), First)
	case "partition_former":
		unknown := func(scheme string) bool {
			function, _, _ := strings.Cut(scheme, "/")
			return !secondHasFunction(function)
		}
		return editionIf(!slices.ContainsFunc(strings.Fields(value), unknown), Second)
	case "require_zone", "require_tier", "history_table", "live_table", "boundary", "boundary_lag":
		return Second
	}
	return editionIf(strings.HasPrefix(name, "x_"), First)
}

func editionIf(known bool, since Edition) Edition {
	if known {
		return since
	}
	return Current
}

// secondHasFunction reports whether the second edition knew a partition function and its options.
func secondHasFunction(text string) bool {
	functions := []string{"", "murmur", "murmur2", "murmur3", "fnv", "modulo", "hashcode", "bytearray", "boundedcolumnvalue"}
	options := []string{"variant", "seed", "useRawBytes", "partitionIdNormalizer", "columnValues", "columnValuesDelimiter"}
	name, query, _ := strings.Cut(text, "?")
	given, err := url.ParseQuery(query)
	for _, option := range options {
		given.Del(option)
	}
	return err == nil && len(given) == 0 && slices.Contains(functions, strings.ToLower(name))
}
