package ingest

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
)

// newRewoundRig has read four records of epoch 0, and has gone back to offset 2 after an unclean election.
func newRewoundRig(t *testing.T) *rig {
	r := newEmptyRig(t)
	r.topic.Produce(0, first, first, first, first)
	r.settle()
	r.topic.ElectUncleanly(2)
	r.expectStuck(t, "unclean election")
	testkit.Check(r.propose(r.ctx))
	r.play(r.pending.Swap(nil))
	r.expect(t, "0 to 4, from 2")
	return r
}

// lead has the leader's log be epoch 0's up to an offset, and then that of an epoch that no reader has seen.
func (r *rig) lead(end int64) {
	r.topic.AnswerFetches(func(asked kmsg.FetchRequestTopicPartition, reply *kmsg.FetchResponseTopicPartition) bool {
		reply.DivergingEpoch.Epoch, reply.DivergingEpoch.EndOffset = 0, end
		return asked.LastFetchedEpoch > 0 || asked.LastFetchedEpoch == 0 && asked.FetchOffset > end
	})
}

func TestASecondElectionIsNoticedThoughNoRecordHasComeSinceTheFirst(t *testing.T) {
	r := newRewoundRig(t)
	r.lead(1)
	r.expectStuck(t, "from offset 1 on")
}

// The fake broker still has the first leader's records, as it would if that leader were elected again.
func TestRecordsThatAnElectionBringsBackCountOnce(t *testing.T) {
	r := newRewoundRig(t)
	r.topic.Produce(0, second)
	for _, from := range []string{"Kafka", "the tape"} {
		r.restartSealer()
		if r.read(); r.sealer.spool.last.rows != 1 || r.sealer.spool.next.Offset != 5 {
			t.Errorf("from %s it has %d rows up to %s, want the last one alone", from, r.sealer.spool.last.rows, r.sealer.spool.next.Where())
		}
	}

	// This reader has had one record of the second leader's.
	place := r.table.growing[0].Place
	place.Offset, place.Epoch = 3, r.sealer.spool.next.Epoch
	r.lead(9)
	_, err := r.Kafka.Fetch(r.ctx, place)
	if at, _ := errors.AsType[kafka.Parted](err); at.Offset != 4 {
		t.Errorf("it would not go on from the first record that the table lacks: %v", err)
	}
}

func TestReplacedRecordsAreSealedAtOnceIfTheirSuccessorCanHaveAnEpoch(t *testing.T) {
	r := newReadRig(t)
	r.topic.ElectUncleanly(1)
	r.askAfresh()
	if r.sealer.format = upgrade.Format7; r.read() {
		t.Error("a commit is due whose successor would read on in the new log")
	}
	if r.sealer.format = upgrade.Format8; !r.read() {
		t.Fatal("no commit is due")
	}
	if r.seal(); r.read() {
		t.Error("a commit of no record is due")
	}
	r.expectStuck(t, "unclean election")
}
