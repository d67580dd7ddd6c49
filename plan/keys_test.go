package plan_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestKeysAndPartitionsReadEverySegmentThatCanHoldThem(t *testing.T) {
	table := func(former string) placement.Attrs {
		return placement.Attrs{plan.SettingPartitionFunction: "modulo", plan.SettingPartitionCount: "16", plan.SettingPartitionFormer: former,
			plan.SettingPartitionChecked: "modulo/16 modulo/8 modulo/7 murmur2/16"}
	}
	unchecked := placement.Attrs{plan.SettingPartitionFunction: "modulo", plan.SettingPartitionCount: "16", plan.SettingPartitionChecked: "modulo/8"}
	for name, c := range map[string]struct {
		settings         placement.Attrs
		keys             []string
		partitions, want []int32
		bad              bool
	}{
		"no settings":                   {partitions: []int32{99}, want: []int32{99}},
		"keys":                          {settings: table(""), keys: []string{"27", "-1"}, want: []int32{11, 15}},
		"both":                          {settings: table(""), keys: []string{"27", "1"}, partitions: []int32{11, 4}, want: []int32{11}},
		"nothing in common":             {settings: table(""), keys: []string{"1"}, partitions: []int32{4}, want: []int32{placement.NoPartition}},
		"a key, once doubled":           {settings: table("modulo/8"), keys: []string{"27"}, want: []int32{11, 3}},
		"a number, once doubled":        {settings: table("modulo/8"), partitions: []int32{11}, want: []int32{3, 11}},
		"unrelated counts":              {settings: table("modulo/7"), partitions: []int32{11}},
		"another function":              {settings: table("murmur2/16"), partitions: []int32{11}},
		"an unknown function":           {settings: table("/8"), keys: []string{"27"}},
		"no samples":                    {settings: unchecked, keys: []string{"27"}},
		"no samples, and a number":      {settings: unchecked, keys: []string{"27"}, partitions: []int32{4}, want: []int32{4}},
		"a key, none for the former":    {settings: table("modulo/4"), keys: []string{"27"}},
		"a number, none for the former": {settings: table("modulo/4"), partitions: []int32{11}},
		"outside the count":             {settings: table("modulo/32"), partitions: []int32{16}, bad: true},
		"keys with no function":         {keys: []string{"1"}, bad: true},
		"a key of the wrong kind":       {settings: table(""), keys: []string{"x"}, bad: true},
	} {
		got, err := plan.PartitionsToRead(c.settings, c.keys, c.partitions, new([]int32))
		if !slices.Equal(got, c.want) || errors.Is(err, plan.ErrBadQuery) != c.bad {
			t.Errorf("%s: got %v, %v; want %v", name, got, err, c.want)
		}
	}
}

func TestAPlanByKeyReadsOlderSegmentsAndAllocatesNothing(t *testing.T) {
	all := segments(17, on(0), func(i int, s *placement.Segment) { s.Partition = int32(i - 1) })
	settings := placement.Attrs{plan.SettingPartitionFunction: "modulo", plan.SettingPartitionCount: "16", plan.SettingPartitionChecked: "modulo/16 modulo/8"}
	var planner plan.Planner
	var out plan.Plan
	reads := func(s *placement.Snapshot, q plan.Query, want ...segmentID) {
		t.Helper()
		if err := planner.Plan(s, q, &out); err != nil {
			t.Fatal(err)
		}
		if got := slices.Sorted(slices.Values(out.Assignments[0].IDs)); !slices.Equal(got, want) {
			t.Errorf("%+v read %v, want %v", q, got, want)
		}
	}
	s, byKey := build(t, upServers(1), settings, all), plan.Query{Table: "t", Keys: []string{"27"}}
	reads(s, byKey, 0, 12) // Segment 0 has no partition.
	reads(s, plan.Query{Table: "t", Keys: byKey.Keys, Partitions: []int32{2}}, 0)
	if n := testing.AllocsPerRun(100, func() { _ = planner.Plan(s, byKey, &out) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
	settings[plan.SettingPartitionFormer] = "modulo/8"
	reads(build(t, upServers(1), settings, all), byKey, 0, 4, 12)
}

func BenchmarkPartitionsToRead(b *testing.B) {
	for _, c := range [][2]string{{"murmur2", ""}, {"murmur2", "murmur2/8"}, {"murmur3?seed=9001", ""}} {
		settings := placement.Attrs{plan.SettingPartitionFunction: c[0], plan.SettingPartitionCount: "16", plan.SettingPartitionFormer: c[1], plan.SettingPartitionChecked: c[0] + "/16 " + c[1]}
		b.Run(c[0]+" "+c[1], func(b *testing.B) {
			b.ReportAllocs()
			var scratch []int32
			for b.Loop() {
				_, _ = plan.PartitionsToRead(settings, []string{"customer-48213"}, nil, &scratch)
			}
		})
	}
}
