package pinot_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer/pinot"
)

func TestAViewAloneIsRefusedIfItShowsMergedSegmentsBesideTheirInputs(t *testing.T) {
	const merged = "merged_1day_1799000000000_0_t_16071_16072_0"
	files{view: onA(merged, "t_16072_16072_3", "t_16073_16073_0")}.isRefused(t, "/segments/t/lineage")
	if got, _, err := (files{view: onA(merged, "t_16073_16073_0")}).read(); len(got) != 2 || err != nil {
		t.Errorf("with the inputs gone, got %v, %v", got, err)
	}
}

func TestUpsertsThatTheMetadataShowsNeedTheConfig(t *testing.T) {
	files{view: onA("s"), metadata: `{"s":{"custom.map":"{\"UpsertCompactionTask.time\":\"1\"}"}}`}.isRefused(t, "fetch /tables/t")
}

func TestAReplicatedRealTimeTableNeedsItsConfigSinceNoOtherFileShowsUpserts(t *testing.T) {
	const view = `{"REALTIME":{"t__0__0__20270105T1200Z":{"a":"ONLINE","b":"ONLINE"}}}`
	for _, f := range []files{
		{view: view, table: "t", metadata: `{"t__0__0__20270105T1200Z":{}}`},
		{view: view, table: "t", ideal: view, lineage: noLineage},
	} {
		f.isRefused(t, "upserts")
		f.config = `{"tableName":"t","tableType":"REALTIME"}`
		if _, _, err := f.read(); err != nil {
			t.Error(err)
		}
	}
	tables, err := pinot.ReadView(strings.NewReader(view), pinot.Options{Table: "t"}, func(client.Segment, int) error { return nil })
	if err != nil || !tables[0].MayUpsert {
		t.Errorf("a view alone must import, with the doubt named: %+v, %v", tables, err)
	}
}

func TestEverySegmentOfAnUpsertTableHasAPartition(t *testing.T) {
	f := files{table: "t", config: `{"tableName":"t","tableType":"REALTIME","upsertConfig":{"mode":"FULL"}}`}
	for _, name := range []string{"t__7__12__20270105T1200Z", "uploaded__t__7__20270105T1200Z__3"} {
		f.view = `{"REALTIME":{"` + name + `":{"a":"ONLINE"}}}`
		if got, _, err := f.read(); err != nil || got[0].Partition == nil || *got[0].Partition != 7 {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
	f.view = `{"REALTIME":{"s":{"a":"ONLINE"}}}`
	f.isRefused(t, "gives its partition")
}
