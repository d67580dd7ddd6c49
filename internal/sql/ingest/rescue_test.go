package ingest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tidemark/tidemark/internal/protocol/records"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
)

// newReadRig has a table, and has read two records of it.
func newReadRig(t *testing.T) *rig {
	r := newEmptyRig(t)
	r.topic.Produce(0, first, second)
	r.settle()
	return r
}

// expect compares the offsets that arrangements have sealed, and where the growing segment starts.
func (r *rig) expect(t *testing.T, want string) {
	t.Helper()
	var got string
	for _, op := range r.added {
		has, _ := records.OfSealed(op.Name)
		if got += fmt.Sprintf("%d to %d, ", has.From, has.To); op.Rows != has.To-has.From {
			t.Errorf("%s has %d rows", op.Name, op.Rows)
		}
	}
	if got += fmt.Sprintf("from %d", r.table.growing[0].Offset); got != want {
		t.Errorf("the table has %s, want %s", got, want)
	}
}

// expectStuck checks that nothing changes unasked, and then gives the word that is advised.
func (r *rig) expectStuck(t *testing.T, cause string) {
	t.Helper()
	r.askAfresh()
	r.read()
	why := r.explain(errors.Join(r.propose(r.ctx), r.sealer.report().trouble))
	if !strings.Contains(why, cause) || !strings.Contains(why, settingSkipLost) || r.pending.Load() != nil {
		t.Fatalf("it proposes %+v, and says: %s", r.pending.Load(), why)
	}
	r.table.settings[settingSkipLost] = "true"
}

func TestWhatWasReadOfATopicThatIsMadeAgainIsKeptThoughNoSealerHasNoticed(t *testing.T) {
	r := newReadRig(t)
	r.topic.Remake(1)
	r.topic.Produce(0, first, second)
	r.askAfresh()
	r.table.settings[settingSkipLost] = "true"
	testkit.Check(r.propose(r.ctx))
	r.play(r.pending.Swap(nil))
	r.expect(t, "0 to 2, from 0")

	r.read()
	if old, _ := records.OfSealed(r.added[0].Name); strings.Contains(r.seal()[0], old.Stem()) {
		t.Errorf("the same offsets of the new topic are also sealed as %s", old.Stem())
	}
}

func TestWhatWasReadOfADeletedTopicIsSealedAndItsSuccessorIsReadFromTheStart(t *testing.T) {
	r := newReadRig(t)
	testkit.Check(r.topic.DeleteTopic(r.Topic))
	r.expectStuck(t, "if it has been deleted")
	r.settle()
	if r.expect(t, "0 to 2, from 2"); !r.table.isClosed() || r.table.skips() {
		t.Errorf("it has %s and %v", r.table.growing[0], r.table.settings)
	}
	testkit.Check(r.topic.CreateTopic(r.Topic, 1, nil))
	r.askAfresh()
	r.settle()
	if r.expect(t, "0 to 2, from 0"); r.table.isClosed() {
		t.Errorf("it has %s", r.table.growing[0])
	}
}

func TestRecordsThatWereReadPastNewFieldsAreSealedWithThem(t *testing.T) {
	r := newReadRig(t)
	for _, record := range []string{`{"a":1}`, `{"b":2}`} {
		r.topic.Produce(0, record)
		// As the sealer of a proposed segment does, which servers then fail to load.
		place := r.table.growing[0].Place
		place.Position = r.tapeOf(0).held(onward(place))
		_, _, err := r.tapeOf(0).fetch(r.ctx, place)
		testkit.Check(err)
	}
	testkit.Check(r.topic.DeleteRecords(r.Topic, 0, 4))
	r.settle()
	r.expect(t, "0 to 4, from 4")
	if described := testkit.Must(schema.Of(r.table.settings)); described.Place("a") < 0 || described.Place("b") < 0 {
		t.Errorf("its columns are %v", described.Columns)
	}
}

func TestAnIngesterFillsTheGapThatAnotherHasSkipped(t *testing.T) {
	r := newReadRig(t)
	late := newEmptyRigOf(t, r.topic)
	late.Folder, late.table = r.Folder, r.table
	late.table.settings = r.table.settings
	r.topic.Produce(0, first, first, first)
	testkit.Check(r.topic.DeleteRecords(r.Topic, 0, 4))
	late.restartSealer()
	late.expectStuck(t, "offsets 0 to 3")
	testkit.Check(late.propose(r.ctx))
	skip := late.pending.Swap(nil)
	r.play(skip)
	r.expect(t, "from 4")
	r.settle()
	r.expect(t, "0 to 2, from 4")
	if gap := r.table.growing[0].Gap; gap.From.Offset != 2 || gap.To != 4 {
		t.Errorf("the gap is now %v", gap)
	}
}

func TestAfterAnUncleanElectionBothLogsAreKeptOnAnOperatorsWord(t *testing.T) {
	r := newReadRig(t)
	r.topic.ElectUncleanly(1)
	r.topic.Produce(0, first, first) // The new log is longer than what was read.
	r.expectStuck(t, "unclean election")
	was := r.table.growing[0].Log()
	r.settle()
	if r.expect(t, "0 to 2, from 1"); r.table.growing[0].Log() == was {
		t.Errorf("offset 1 of log %s names two records", was)
	}
}

func TestTheLastReleaseCanReadEveryPlaceUntilTheUpgradeHasFinished(t *testing.T) {
	r := newReadRig(t)
	r.table.format = upgrade.Format7
	r.topic.Remake(1)
	r.expectStuck(t, "made again")
	r.settle()
	r.expect(t, "0 to 2, from 0")
	p := r.table.growing[0].Place
	if p != (kafka.Place{Rule: p.Rule}) {
		t.Errorf("it has %s", p)
	}
	p.Epoch = 1
	if got := testkit.Must(writable(p, upgrade.Format7)); got.Epoch != 0 {
		t.Errorf("a sealer would write %s", got)
	}
	testkit.Check(r.topic.DeleteTopic(r.Topic))
	r.expectStuck(t, "if it has been deleted")
	if err := r.propose(r.ctx); err == nil || !strings.Contains(err.Error(), "upgrade finish") {
		t.Errorf("it proposes %+v, %v", r.pending.Load(), err)
	}
}

func TestACompactedTopicGetsNoTable(t *testing.T) {
	r := newEmptyRig(t)
	testkit.Check(r.topic.DeleteTopic(r.Topic))
	testkit.Check(r.topic.CreateTopic(r.Topic, 1, map[string]string{"cleanup.policy": "compact"}))
	r.askAfresh()
	if err := r.Start(r.ctx); err == nil || !strings.Contains(err.Error(), "is compacted") {
		t.Errorf("it starts with %v", err)
	}
}

func TestNothingThatItsOwnDiskHasChangedIsSealed(t *testing.T) {
	r := newEmptyRigOf(t, kafkatest.Start(t, 1))
	r.SealBytes = 1
	r.topic.Produce(0, `{"account":"a-000500"}`)
	r.settle()
	path := r.sealer.spool.files[0].pieces[0].path
	damaged := strings.Replace(string(testkit.Must(os.ReadFile(path))), "a-000500", "a-100500", 1)
	testkit.Check(os.WriteFile(path, []byte(damaged), 0o600))
	if sealed, err := r.sealer.spool.save(r.ctx, r.Folder); !errors.Is(err, errDamaged) {
		t.Errorf("it has saved %v, %v", sealed, err)
	}

	tape := r.tapeOf(0)
	testkit.Must(tape.takes[0].reel.WriteAt([]byte{0xff}, 0))
	if fetched, replayed, err := tape.fetch(r.ctx, r.table.growing[0].Place); replayed || err != nil || len(fetched.Records) != 1 {
		t.Errorf("it has %d records, from the tape: %t, %v", len(fetched.Records), replayed, err)
	}
}

func TestSealingOutlastsTheRemovalOfItsWorkFolderAndEmptiesTheTape(t *testing.T) {
	r := newRig(t, day)
	testkit.Check(os.Remove(r.shop.dir.Path))
	r.topic.Produce(0, first)
	r.read()
	testkit.Check(r.sealer.report().trouble)
	reel := r.tapeOf(0).reel
	if files := r.seal(); len(files) != 1 {
		t.Fatalf("it has sealed %v", files)
	}
	if _, err := reel.Stat(); len(r.tapeOf(0).takes) != 0 || !errors.Is(err, os.ErrClosed) {
		t.Errorf("the tape still has %v, %v", r.tapeOf(0).takes, err)
	}
}

// A reply names its aborted transactions by producer, and only their markers say where each ends.
func TestATapeReadFromAnyOffsetGivesWhatKafkaWould(t *testing.T) {
	r := newRig(t, day)
	producer := r.topic.Producer(kgo.TransactionalID("one"))
	for _, end := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit, kgo.TryAbort, kgo.TryCommit} {
		testkit.Check(producer.BeginTransaction())
		r.topic.ProduceBy(producer, 0, first, second)
		testkit.Check(producer.EndTransaction(r.ctx, end))
	}
	r.read()
	offsets := func(f kafka.Fetched) (all []int64) {
		for _, record := range f.Records {
			all = append(all, record.Offset)
		}
		return all
	}
	for place := r.table.growing[0].Place; place.Offset < 12; place.Offset++ {
		got, replayed, err := r.tapeOf(0).fetch(r.ctx, place)
		if want := testkit.Must(r.Kafka.Fetch(r.ctx, place)); !replayed || !slices.Equal(offsets(got), offsets(want)) || got.At(got.To) != want.At(want.To) {
			t.Errorf("from %d it has %v, want %v: %v", place.Offset, offsets(got), offsets(want), err)
		}
	}
}
