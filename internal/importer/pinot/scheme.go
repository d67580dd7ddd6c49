package pinot

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/partition"
)

// scheme says how the values of a column map to partitions.
type scheme struct {
	partition.Scheme
	column string
	// unknown is the name and options of a function that cannot place a key, such as
	// a plugin. Its partitions can be asked for by number, and not by key.
	unknown string
	// optionsLost says that the function is unknown only because its options are.
	optionsLost bool
}

// forgetful lists the functions whose options some release of Pinot leaves out of a
// segment's metadata: Murmur3's seed and variant in 1.2 to 1.5, and the others' normalizer.
var forgetful = []string{"murmur3", "modulo", "hashcode", "bytearray"}

// function is its name and options.
func (s scheme) function() string { return cmp.Or(s.unknown, s.Function.String()) }

func (s scheme) String() string { return fmt.Sprintf("%s(%q, %d)", s.function(), s.column, s.Count) }

// parsePartition returns a zero scheme unless the segment has just one partition.
func parsePartition(text, column string) (int32, scheme, error) {
	var parsed struct {
		ColumnPartitionMap map[string]struct {
			columnConfig
			NumPartitions int32
			Partitions    []int32
		}
	}
	if err := decodeExactly(text, &parsed); err != nil {
		return 0, scheme{}, err
	}
	columns := slices.Sorted(maps.Keys(parsed.ColumnPartitionMap))
	if column == "" && len(columns) > 1 {
		return 0, scheme{}, fmt.Errorf("columns %q are all partitioned: choose one with --partition-column", columns)
	} else if column == "" && len(columns) == 1 {
		column = columns[0]
	}
	// A segment must match every query if it has rows of several partitions, or
	// a number that its own function cannot have given.
	p := parsed.ColumnPartitionMap[column]
	if len(p.Partitions) != 1 || p.Partitions[0] < 0 || p.Partitions[0] >= p.NumPartitions || p.FunctionName == "" {
		return 0, scheme{}, nil
	}
	s := p.scheme(column, p.NumPartitions)
	if name := s.function(); len(p.FunctionConfig) == 0 && slices.Contains(forgetful, name) {
		s.Function, s.unknown, s.optionsLost = partition.Function{}, name, true
	}
	return p.Partitions[0], s, nil
}

func (c columnConfig) scheme(column string, count int32) scheme {
	// Pinot takes a function's name in any case.
	name, options := strings.ToLower(c.FunctionName), url.Values{}
	for option, value := range c.FunctionConfig {
		if value != nil {
			options.Set(option, fmt.Sprint(value))
		}
	}
	if len(options) > 0 {
		name += "?" + options.Encode()
	}
	function, err := partition.Parse(name)
	s := scheme{Scheme: partition.Scheme{Function: function, Count: count}, column: column}
	if err != nil {
		s.unknown = name
	}
	return s
}

// mayBe reports whether s lost its options, and is otherwise the same as other.
func (s scheme) mayBe(other scheme) bool {
	name, _, _ := strings.Cut(other.function(), "?")
	return s.optionsLost && s.unknown == name && s.column == other.column && s.Count == other.Count
}

// follow notes the scheme of one of the table's segments.
func (t *table) follow(s scheme) error {
	if s.optionsLost {
		// The count is the segment's own, since the config's may have been raised.
		configured := t.config.TableIndexConfig.SegmentPartitionConfig.ColumnPartitionMap[s.column].scheme(s.column, s.Count)
		if s.mayBe(configured) {
			s = configured
		}
	}
	switch {
	case t.scheme == scheme{} || s.mayBe(t.scheme):
		t.scheme = s
	case t.scheme != s && !t.scheme.mayBe(s):
		// A partition's number means something only within one scheme. Were two
		// mixed, a query would skip segments that hold its rows.
		return fmt.Errorf("it is partitioned by %v, and others in %q by %v: give --partition-column=%s to ignore partitions",
			s, t.Name, t.scheme, NoPartitions)
	}
	return nil
}
