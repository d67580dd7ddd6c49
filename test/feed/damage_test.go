package feed

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

var savesOften = []string{"--checkpoint-every=100ms"}

// saved waits for router 0 to save a new version, and returns the file.
func (r *rig) saved() (path string, data []byte) {
	r.t.Helper()
	version := r.add()
	r.until(0, "saved", func(s feed.Stats) bool { return s.SavedVersion >= version })
	path = filepath.Join(r.router(0).Dir, "checkpoint")
	data, err := os.ReadFile(path)
	clustertest.Must(r.t, err)
	return path, data
}

func TestADamagedCheckpointCostsOnlyTime(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Stores: 1, RouterFlags: savesOften})
	r.keepQuerying()
	_, old := r.saved()
	write := func(path string, data []byte) error { return os.WriteFile(path, data, 0o600) }
	dated := func(years int) func(string, []byte) error {
		return func(path string, _ []byte) error {
			date := time.Now().AddDate(years, 0, 0)
			return errors.Join(os.Chtimes(path, date, date), os.Chtimes(filepath.Join(path, "../floor"), date, date))
		}
	}
	for _, c := range []struct {
		name   string
		damage func(path string, data []byte) error
		usable bool
	}{
		{"torn", func(path string, data []byte) error { return write(path, data[:len(data)-9]) }, false},
		{"empty", func(path string, _ []byte) error { return write(path, nil) }, false},
		{"corrupt", func(path string, data []byte) error { data[len(data)*3/4] ^= 4; return write(path, data) }, false},
		{"of a later format", func(path string, data []byte) error {
			data[bytes.IndexByte(data, '\n')-1] = '9'
			return write(path, data)
		}, false},
		{"old", func(path string, _ []byte) error { return write(path, old) }, true},
		{"old, with a corrupt floor", func(path string, _ []byte) error {
			return errors.Join(write(path, old), write(filepath.Join(path, "../floor"), []byte("tidemark floor 1\n\xff")))
		}, true},
		{"from before the date jumped forward", dated(-10), true},
		{"from before the date jumped back", dated(10), true},
	} {
		path, data := r.saved()
		r.router(0).Kill()
		clustertest.Must(t, c.damage(path, data))
		r.add()
		clustertest.Must(t, r.router(0).Start())
		r.current(0, patience)
		if s := r.stats(0); (s.FromDisk == 1) != c.usable || (s.FromStore == 1) == c.usable || c.name == "corrupt" && s.Rejected != 1 {
			t.Errorf("a checkpoint that is %s: %+v", c.name, s)
		}
	}
	if !strings.Contains(r.router(0).Tail(1000), "ignoring the checkpoint") {
		t.Error("the log does not mention the damage")
	}
}

func TestAFullDiskStopsOnlyCheckpoints(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prlimit"); err != nil {
		t.Skip("needs prlimit")
	}
	r := start(t, clustertest.Options{Stores: 1, RouterFlags: savesOften})
	r.keepQuerying()
	path, old := r.saved()
	router := r.router(0)
	router.Kill()
	router.Configure(func(o *cluster.NodeOptions) { o.Wrapper = []string{"prlimit", "--fsize=100"} })
	clustertest.Must(t, router.Start())
	r.current(0, patience)
	r.keepsUp(time.Second)
	r.until(0, "said that it cannot save", func(s feed.Stats) bool { return s.DiskFailures > 0 && s.DiskTrouble != "" })
	r.keepsUp(time.Second)
	if now, err := os.ReadFile(path); err != nil || !bytes.Equal(now, old) {
		t.Errorf("the failed save harmed the last checkpoint: %v", err)
	}
}

// flipRows returns an entry that passes every checksum, and builds a wrong copy:
// what a bit flipped in the router's own memory looks like.
func flipRows(t *testing.T, e logentry.Entry) logentry.Entry {
	d, err := placement.DecodeDelta(e.Delta)
	if err != nil || len(d.Tables) == 0 {
		return e
	}
	d.Tables[0].Put[0].Rows ^= 1 << 20
	if e.Delta, err = d.AppendBinary(nil); err != nil {
		t.Error(err)
	}
	return e
}

func TestAFlippedBitIsCaughtAndRepaired(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Stores: 1})
	tap := r.tapRouter(func([]*tap) {})[0]
	r.current(0, patience)
	r.keepQuerying()
	inCopy := func(m *feedwire.Entries) []byte {
		return feedwire.Encode(&feedwire.Entries{List: []logentry.Entry{flipRows(t, m.List[0])}})
	}
	for _, c := range []struct {
		name             string
		times            int64
		damage           func(*feedwire.Entries) []byte
		repairs, fetches uint64
	}{
		{"on the wire", 1, func(m *feedwire.Entries) []byte {
			frame := bytes.Clone(feedwire.Encode(m))
			frame[len(frame)-30] ^= 1
			return frame
		}, 0, 0},
		{"in the copy, once", 1, inCopy, 1, 0},
		{"in the copy, each time it is built", 2, inCopy, 1, 1},
	} {
		before := r.stats(0)
		var left atomic.Int64
		left.Store(c.times)
		tap.meddle(func(m feedwire.Message, send func([]byte)) {
			if entries, ok := m.(*feedwire.Entries); ok && left.Add(-1) >= 0 {
				send(c.damage(entries))
			} else {
				send(feedwire.Encode(m))
			}
		})
		r.add()
		r.current(0, patience)
		if s := r.stats(0); left.Load() > 0 || s.Repairs-before.Repairs != c.repairs || s.FromStore-before.FromStore != c.fetches {
			t.Errorf("a bit flipped %s:\nbefore: %+v\nafter: %+v", c.name, before, s)
		}
	}
}
