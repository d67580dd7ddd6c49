package server

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

const amount = "1234567890123"

// loadAmount loads segment 1, whose sum is amount. The zeros get it a dictionary, in which values are stored plainly.
func (r *rig) loadAmount() client.SegmentInfo {
	testkit.Check(r.loadNamed("tenant=t06/a", 1, 303, r.parquet("SELECT unnest([-9e15::BIGINT, "+amount+", 9e15::BIGINT] || repeat([0], 300)) AS x")))
	return r.replica(1).SegmentInfo
}

func (r *rig) wantAmount() {
	r.t.Helper()
	if got, err := r.ask("sum(x)", "BIGINT", 1); got != amount {
		r.t.Fatalf("got %q, %v", got, err)
	}
}

// overwrite changes a file in place.
func overwrite(path string, text []byte) {
	testkit.Check(os.Chmod(path, 0o600))
	file := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	testkit.Must(file.Write(text))
	testkit.Check(file.Truncate(int64(len(text))))
}

// flipAmount damages segment 1 so that it still decodes.
func (r *rig) flipAmount() piece {
	p := r.replica(1).pieces[0]
	text := testkit.Must(os.ReadFile(p.path))
	text[bytes.Index(text, binary.LittleEndian.AppendUint64(nil, 1234567890123)[:4])] ^= 4
	clustertest.Eventually(r.t, clustertest.Patience, func() error {
		if overwrite(p.path, text); testkit.Must(stampOf(p.path)) == *p.checked.Load() {
			return errors.New("the file system's clock has not ticked")
		}
		return nil
	})
	return p
}

func TestALastCopyOutlastsErrorsThatPass(t *testing.T) {
	r := newRig(t)
	segment, path := r.loadAmount(), r.path(1, ".parquet")
	testkit.Check(os.Remove(segment.URI))
	away := filepath.Join(r.streams, "away")

	// A link to itself cannot be opened, and is neither gone nor changed.
	testkit.Check(os.Rename(path, away))
	testkit.Check(os.Symlink(path, path))
	if _, err := r.ask("sum(x)", "BIGINT", 1); err == nil || isRejection(err) || len(r.losses) > 0 {
		t.Fatalf("a file that cannot be opened gave %v, and %d losses", err, len(r.losses))
	}

	testkit.Check(os.Remove(path))
	if _, err := r.ask("sum(x)", "BIGINT", 1); err == nil || len(r.losses) != 1 || r.loadSegment(segment) == nil {
		t.Fatalf("a file that is away gave %v, and %d losses", err, len(r.losses))
	}
	r.restart()
	testkit.Check(os.Rename(away, path))
	other := segment
	other.Content = "other"
	if r.loadSegment(other) == nil {
		t.Fatal("the copy was taken for other data")
	}
	testkit.Check(r.loadSegment(segment))
	r.wantAmount()
}

func TestAStartNeedsNoWorkerToFindItsCopies(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	r.held.Clear()
	r.db.Close()
	r.db = testkit.Must(duck.Open(duck.Config{Memory: 1, Apart: true}))
	if err := r.reopen(t.Context()); err != nil || r.replica(1) == nil {
		t.Errorf("the copy is not held: %v", err)
	}
}

func TestADamagedDescriptionIsNotBelieved(t *testing.T) {
	r := newRig(t)
	segment, path := r.loadAmount(), r.path(1, ".json")
	overwrite(path, testkit.Must(json.Marshal(r.replica(1)))) // With no checksum, as the last release wrote it.
	r.restart()
	r.wantAmount()

	overwrite(path, bytes.Replace(testkit.Must(os.ReadFile(path)), []byte("=t06"), []byte("=t07"), 1))
	if r.restart(); r.replica(1) != nil {
		t.Fatalf("it holds %q", r.replica(1).Name)
	}
	testkit.Check(r.loadSegment(segment))
	r.wantAmount()
}

func TestAStartRemovesWhatAKilledLoadLeft(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	testkit.Check(os.Remove(r.path(1, ".json")))
	r.restart()
	if left := testkit.Must(os.ReadDir(r.dir)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestASecondServerInAFolderRemovesNothingOfTheFirst(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	unlock := testkit.Must(durable.Lock(dir, "holder.lock"))
	r.stop()
	r.start(filepath.Join(dir, "segments"), r.streams)
	defer r.stop()
	r.append("s", header+one)
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	if Run(t.Context(), Config{Config: dataserver.Config{Dir: dir, Logger: quiet}, Memory: 1 << 30}) == nil {
		t.Error("the second server ran")
	}
	if got, err := r.ask("count(*)", "BIGINT", 1); got != "1" {
		t.Errorf("got %q, %v", got, err)
	}
	testkit.Check(unlock())
}

func TestNoAnswerComesFromACopyThatWasWrittenTo(t *testing.T) {
	r := newRig(t)
	segment := r.loadAmount()
	testkit.Check(os.Chmod(r.path(1, ".parquet"), 0o400))
	r.wantAmount()
	r.flipAmount()
	if got, err := r.ask("sum(x)", "BIGINT", 1); !errors.Is(err, errChanged) || len(r.losses) != 1 {
		t.Fatalf("got %q, %v, and %d losses", got, err, len(r.losses))
	}
	testkit.Check(r.loadSegment(segment))
	r.wantAmount()
}

// rot is damage that the file system knows nothing of.
func (r *rig) rot() {
	p := r.flipAmount()
	p.checked.Store(new(testkit.Must(stampOf(p.path))))
}

func TestAScrubFindsACopyThatHasRotted(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	r.scrub(t.Context())
	r.wantAmount()
	r.rot()
	if r.scrub(t.Context()); r.replica(1) != nil || len(r.losses) != 1 {
		t.Error("the copy is still held")
	}
}

func TestNoAnswerComesFromACopyThatHasRottedSinceItsScrub(t *testing.T) {
	r := newRig(t)
	r.loadAmount()
	r.rot()
	if got, err := r.ask("sum(x)", "BIGINT", 1); !errors.Is(err, errChanged) || len(r.losses) != 1 {
		t.Errorf("got %q, %v, and %d losses", got, err, len(r.losses))
	}
}

func TestRotInAnyBlockThatIsReadFailsItsStatement(t *testing.T) {
	r := newRig(t)
	file := r.parquet("SELECT hash(range) AS x FROM range(40000)")
	for block := range 4 {
		id := uint64(block + 1)
		testkit.Check(r.loadFile(id, 40000, file))
		p := r.replica(id).pieces[0]
		text := testkit.Must(os.ReadFile(p.path))
		text[(block+1)*blockBytes-block%2] ^= 1
		overwrite(p.path, text)
		p.checked.Store(new(testkit.Must(stampOf(p.path))))
		if got, err := r.ask("sum(x)", "UBIGINT", id); !errors.Is(err, errChanged) {
			t.Errorf("block %d: got %q, %v", block, got, err)
		}
	}
}
