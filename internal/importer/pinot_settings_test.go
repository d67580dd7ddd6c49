package importer

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer/pinot"
)

func TestALineageIsNotedBeforeItsSegmentsAndForgottenOnlyAfterThem(t *testing.T) {
	for _, c := range []struct {
		stored, imported string
		first            bool
	}{{"", "true", true}, {"true", "true", false}, {"true", "", false}, {"", "", false}} {
		im := pinotImport{stored: map[string]client.Table{"t": {Settings: map[string]string{pinot.SettingLineage: c.stored}}}}
		before := im.settingsBeforeSegments(pinot.Table{Name: "t", Settings: map[string]string{pinot.SettingLineage: c.imported}})
		if _, first := before[pinot.SettingLineage]; first != c.first {
			t.Errorf("from %q to %q, the settings before the segments are %v", c.stored, c.imported, before)
		}
	}
}

func TestATableWithOnlyACountGetsItsFunctionAfterItsSegments(t *testing.T) {
	im := pinotImport{stored: map[string]client.Table{"t": {Settings: map[string]string{"partition_count": "4"}}}}
	before := im.settingsBeforeSegments(pinot.Table{Name: "t", Settings: map[string]string{"partition_function": "murmur2", "partition_count": "4"}})
	if len(before) > 0 {
		t.Errorf("the settings before the segments are %v", before)
	}
}

func TestAFunctionIsVouchedForOnlyIfItWasAppliedToRows(t *testing.T) {
	for _, applied := range []bool{false, true} {
		settings := map[string]string{"partition_function": "murmur2", "partition_count": "4"}
		im := pinotImport{placement: &placement{tables: []pinot.Table{{Name: "t", Segments: 1, Settings: settings, FromRows: applied}}}}
		if ops := im.opsAfterSegments(client.ImportProgress{}); len(ops) != 1 || ops[0].FromRows != applied {
			t.Errorf("applied is %t, and the ops are %+v", applied, ops)
		}
	}
}
