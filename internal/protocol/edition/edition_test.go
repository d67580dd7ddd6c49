package edition

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestWhatNoEarlierEditionKnewNeedsTheCurrentOne(t *testing.T) {
	for _, c := range []struct {
		name, value string
		want        Edition
	}{
		{"policy", "strict_groups", First},
		{"x_owner", "sales", First},
		{"history_table", "old", Second},
		{"partition_function", "Murmur3?seed=9001", First},
		{"partition_former", "murmur2/8 /4", Second},
		{"policy", "yet_to_come", Current},
		{"yet_to_come", "1", Current},
		{"partition_function", "yet_to_come", Current},
		{"partition_function", "murmur2?yet_to_come=1", Current},
		{"partition_former", "murmur2/8 yet_to_come/4", Current},
	} {
		if got := OfSetting(c.name, c.value); got != c.want {
			t.Errorf("%s=%s needs edition %d, want %d", c.name, c.value, got, c.want)
		}
	}
}

func TestASizeNeedsTheThirdEdition(t *testing.T) {
	for bytes, want := range map[int64]Edition{0: Second, 1: Third} {
		d := &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{{Content: "c", Bytes: bytes}}}}}
		if need := OfDelta(d); need.Edition != want {
			t.Errorf("%d bytes need %+v, want edition %d", bytes, need, want)
		}
	}
}
