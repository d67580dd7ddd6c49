package partition_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/partition"
)

func layout(function, count, former string) partition.Layout {
	return testkit.Must(partition.ParseLayout(map[string]string{partition.SettingFunction: function, partition.SettingCount: count, partition.SettingFormer: former}))
}

func TestEveryPartitionIsReadIfAFormerSchemeCannotPlaceAKey(t *testing.T) {
	for _, c := range []struct{ function, former, key string }{
		{"murmur2", "crc32/8", ""},
		{"murmur2", "murmur2?useRawBytes=true/8", "text"},
		{"murmur2", "murmur2?useRawBytes=true/8", "cafe"},
		{"murmur2?useRawBytes=true", "murmur2/8", "74657874"},
		{"murmur2?keyType=long", "murmur2?useRawBytes=true/8", "12"},
	} {
		if got := testkit.Must(layout(c.function, "16", c.former).OfKeys(nil, []string{c.key})); len(got) > 0 {
			t.Errorf("%+v: only partitions %v are read", c, got)
		}
	}
}

func TestANamedPartitionIsReadAfterTheCountIsRemoved(t *testing.T) {
	if got := layout("murmur2", "", "murmur2/8").Widen(nil, []int32{11}); len(got) > 0 && !slices.Contains(got, 11) {
		t.Errorf("for partition 11, only %v are read", got)
	}
}
