package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// rig has the table of a topic of one partition, and no store. The test takes its sealer's steps.
type rig struct {
	*Ingester
	topic  *kafkatest.Cluster
	sealer *sealer
	// added are the sealed segments that arrangements have brought.
	added []client.Op
	ctx   context.Context //nolint:containedctx // It is the test's.
}

func newRig(t testing.TB, columns ...duck.Column) *rig {
	return newRigOf(t, kafkatest.Start(t, 1), columns...)
}

func newRigOf(t testing.TB, topic *kafkatest.Cluster, columns ...duck.Column) *rig {
	r := &rig{topic: topic, ctx: t.Context()}
	r.Ingester = testkit.Must(New(Config{
		Kafka: r.topic.Client, Topic: kafkatest.Topic, Table: "t", Folder: testkit.Must(source.At(t.TempDir())),
		SealBytes: 128 << 20, SealAge: time.Hour, Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(r.Close)
	segment := growing{"first", r.topic.Start(columns...)}
	segment.Time = columns[0].Name
	r.table = table{format: upgrade.Format8, settings: placement.Attrs{settingTopic: kafkatest.Topic}, growing: []growing{segment}}
	r.restartSealer()
	return r
}

func (r *rig) restartSealer() {
	segment := r.table.growing[0]
	r.sealer = &sealer{Config: &r.Config, segment: segment, tape: r.tapeOf(0), format: r.table.format, stop: func() {}}
	r.sealer.spool = newSpool(r.shop, r.Logger, testkit.Must(segment.ReadColumns(r.ctx)), segment.Log(), segment.Place)
	r.sealer.told.Store(new(report))
	r.sealers[segment.name] = r.sealer
}

// read goes on for as long as the sealer would make no pause.
func (r *rig) read() (due bool) {
	for pause := time.Duration(0); pause < time.Millisecond && !due; {
		pause, due = r.sealer.read(r.ctx)
	}
	return due
}

// askAfresh follows a change to the topic, since a client keeps a topic's description for a moment.
func (r *rig) askAfresh() {
	r.Kafka = r.topic.NewClient()
	r.tapeOf(0).kafka = r.Kafka
}

// plan returns where the growing segments would start under their own rule, and what would be sealed at once.
func (r *rig) plan() (offsets []int64, _ []rescue, _ error) {
	r.askAfresh()
	recorded, err := r.table.recordedPlaces()
	if err != nil {
		return nil, nil, err
	}
	l, err := r.layOut(r.ctx, testkit.Must(r.survey(r.ctx)), recorded[0].Rule, recorded)
	for _, p := range l.places {
		offsets = append(offsets, p.Offset)
	}
	return offsets, l.rescues, err
}

var day = duck.Column{Name: "day", Type: "DATE"}

const first, second = `{"day":"1970-01-02"}`, `{"day":"1970-01-03"}`

func TestASealerCommitsByAgeBySizeOrOnceItHasTheOnlyCopyAndNeverPastANewField(t *testing.T) {
	for cause, bring := range map[string]func(*rig){
		"age":       func(r *rig) { r.SealAge = 0 },
		"size":      func(r *rig) { r.SealBytes = int64(len(first + second)) },
		"retention": func(r *rig) { testkit.Check(r.topic.DeleteRecords(r.Topic, 0, 1)) },
	} {
		r := newRig(t, day)
		r.topic.Produce(0, first)
		if r.read() {
			t.Errorf("a commit is due before its %s", cause)
		}
		r.topic.Produce(0, second)
		if bring(r); !r.read() {
			t.Errorf("no commit is due for its %s", cause)
		}
		r.topic.Produce(0, `{"page":"/a"}`)
		r.read()
		if fields := r.sealer.report().fields; !slices.Equal(fields, stream.Fields([]duck.Column{{Name: "page", Type: "VARCHAR"}}, string(stream.Inferred))) {
			t.Errorf("the new fields are %v", fields)
		}
		sealed := testkit.Must(r.sealer.spool.save(r.ctx, r.Folder))
		if s := sealed[0]; len(sealed) != 1 || s.Rows != 2 || *s.Start != 86_400_000 || *s.End != 2*86_400_000+1 || r.sealer.spool.next.Offset != 2 {
			t.Errorf("for its %s it has sealed %+v, up to %s", cause, sealed, r.sealer.spool.next.Where())
		}
	}
}

func TestDeletedOffsetsArePassedOnlyOnAnOperatorsWordAndWhatWasReadIsKept(t *testing.T) {
	r := newRig(t, day)
	r.topic.Produce(0, first, second)
	r.read()
	r.topic.Produce(0, first, first, first)
	testkit.Check(r.topic.DeleteRecords(r.Topic, 0, 4))
	if r.read() || !errors.Is(r.sealer.report().trouble, kafka.ErrLost) {
		t.Errorf("the sealer says %+v", r.sealer.report())
	}
	if _, _, err := r.plan(); !strings.Contains(r.explain(err), "offsets 2 to 3 of partition 0") || !strings.Contains(r.explain(err), settingSkipLost) {
		t.Errorf("with no word: %v", err)
	}
	r.table.settings[settingSkipLost] = "true"
	if offsets, rescued, err := r.plan(); fmt.Sprint(offsets) != "[4]" || len(rescued) != 1 || rescued[0].From.Offset != 0 || rescued[0].To != 2 || err != nil {
		t.Errorf("it goes on from %v, with %+v, %v", offsets, rescued, err)
	}
}

func TestRecordsThatASealerHasReadAreNeitherCalledLostNorSkipped(t *testing.T) {
	r := newRig(t, day)
	r.topic.Produce(0, first, second)
	r.read()
	testkit.Check(r.topic.DeleteRecords(r.Topic, 0, 2))
	for _, skip := range []string{"", "true"} {
		r.table.settings[settingSkipLost] = skip
		if offsets, rescued, err := r.plan(); fmt.Sprint(offsets) != "[0]" || rescued != nil || err != nil || !r.read() {
			t.Errorf("with %s=%s it goes on from %v, %v", settingSkipLost, skip, offsets, err)
		}
	}
}

func TestANewPartitionBeginsAtZeroAndNoneBeginsTwice(t *testing.T) {
	r := newRig(t, day)
	r.table.growing[0].Offset = 7
	r.topic.Grow(2)
	if offsets, _, err := r.plan(); fmt.Sprint(offsets) != "[7 0]" || err != nil {
		t.Errorf("they start at %v, %v", offsets, err)
	}
	r.topic.Produce(1, first, second)
	testkit.Check(r.topic.DeleteRecords(r.Topic, 1, 1))
	if _, _, err := r.plan(); !errors.Is(err, kafka.ErrLost) {
		t.Errorf("with the new one's first record deleted: %v", err)
	}
	r.table.growing[0].Partitions, r.table.settings[settingSkipLost] = 2, "true"
	if offsets, _, err := r.plan(); err == nil {
		t.Errorf("a partition whose growing segment was dropped begins again, at %v", offsets)
	}
}

func TestAMarkSaysSinceWhenAndPassesOverABriefFailure(t *testing.T) {
	var m marker
	began := time.UnixMilli(1000)
	if m.note("a leader moved", synced.Trouble{}, began); m.trouble.State != "" {
		t.Errorf("at once it is %v", m.trouble)
	}
	if m.note("no broker", synced.Trouble{}, began.Add(briefTrouble)); m.trouble != (synced.Trouble{State: synced.Stuck, Since: 1000, Why: "no broker"}) {
		t.Errorf("later it is %v", m.trouble)
	}
	var restarted marker
	if restarted.note("no broker", m.trouble, began.Add(time.Hour)); restarted.trouble != m.trouble {
		t.Errorf("after a restart it is %v", restarted.trouble)
	}
	if m.note("", m.trouble, began.Add(time.Hour)); m.trouble.State != "" {
		t.Errorf("once all is well it is %v", m.trouble)
	}
}

// BenchmarkASealerSavesATopic counts the CPU time of the whole process, which has the broker too.
func BenchmarkASealerSavesATopic(b *testing.B) {
	const rows = 1_000_000
	values, columns := kafkatest.Clicks(rows)
	r := newRig(b, columns...)
	r.topic.Produce(0, values...)
	began := kafkatest.CPU()
	for b.Loop() {
		r.tapeOf(0).keep(nil)
		for r.restartSealer(); r.sealer.spool.next.Offset < rows; r.read() {
			testkit.Check(r.sealer.report().trouble)
		}
		testkit.Must(r.sealer.spool.save(r.ctx, r.Folder))
		r.sealer.spool.discard()
	}
	b.ReportMetric(float64(b.N*rows)/(kafkatest.CPU()-began).Seconds(), "rows/cpu-s")
}
