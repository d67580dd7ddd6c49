package feed_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
)

// stopUnmarked leaves the floor file of a follower that has served the store's head,
// and has had no mark since before the change.
func (f *forked) stopUnmarked() {
	f.stopWith(f.store.Mark(f.before.Position.Version))
}

func (f *forked) stopWith(mark logentry.Mark) {
	f.lost = f.store.Head()
	f.stopAt(feedwire.Floor{Position: f.lost.Position, Mark: mark})
}

func (f *forked) stopAt(floor feedwire.Floor) {
	f.stop()
	testkit.Check(os.WriteFile(filepath.Join(f.cfg.Dir, "floor"), feedwire.EncodeFloor(f.store.Identity, floor), 0o600))
}

func (f *forked) putMany(n int, name string) {
	for range n {
		f.store.Put("clicks", name)
	}
}

func TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 10, logentry.OpeningLength - 1, logentry.OpeningLength} {
		t.Run(fmt.Sprint(1+more, " lost"), func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.stop()
			f.putMany(more, "lost")
			f.stopUnmarked()
			f.rewind()
			f.putMany(more, "other")
			f.store.Trim()
			f.restart()
			f.staysBehind()
		})
	}
}

// Members never read the election's stint while the follower is there, so it takes what they give it with an old mark.
func TestAFollowerWhoseMarkIsFromBeforeAnElectionFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, made := range []int{1, 10, logentry.OpeningLength, logentry.OpeningLength + 1, 3 * logentry.OpeningLength} {
		t.Run(fmt.Sprint(made, " made since"), func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.elect()
			f.store.NoAncestry.Store(true)
			f.store.Reset(f.store.Head())
			f.putMany(min(made, logentry.OpeningLength), "elected")
			f.reach(f.store)
			f.putMany(made-logentry.OpeningLength, "past the prints")
			time.Sleep(time.Second) // In which it would get those too.
			f.stop()
			f.store.NoAncestry.Store(false)
			f.store.Reset(f.store.Head()) // That trims what members keep for the follower too.
			f.followsAfterATrim()
		})
	}
}

func TestVersionsThatWaitForAMarkFollowTheNextReadOfTheStints(t *testing.T) {
	t.Parallel()
	f := newForked(t, true)
	f.elect()
	f.store.NoAncestry.Store(true)
	f.putMany(2*logentry.OpeningLength, "unmarked")
	f.store.NoAncestry.Store(false)
	f.reach(f.store)
}

func (f *forked) followsAfterATrim() {
	f.stop()
	f.putMany(3, "later")
	f.store.Trim()
	f.restart()
	f.reach(f.store)
}

// newTapped returns a follower with a saved checkpoint, whose members' messages are edited.
func newTapped(t *testing.T, edit func(feedwire.Message)) (*forked, *tap) {
	f, way := &forked{store: newStore(t), cfg: feed.Config{Dir: t.TempDir()}}, &tap{edit: edit}
	f.store.Put("clicks", "first")
	f.follower = follow(t, f.store, feed.Config{Dir: f.cfg.Dir, HTTPClient: &http.Client{Transport: way}})
	f.until("saved", func(s feed.Stats) bool { return s.Saved == 1 })
	return f, way
}

// elect begins a stint, and returns once every member knows of it.
func (f *forked) elect() {
	f.store.Reset(f.store.Head())
	version := f.store.Put("clicks", "elected")
	for _, url := range f.store.URLs() {
		witness := follow(f.t, f.store, feed.Config{Stores: []string{url}})
		witness.until("had a mark", func(feed.Stats) bool { return witness.MarkedVersion() == version })
		witness.stop()
	}
}

// It leaves as soon as it has caught up, and no answer brings it a mark.
func TestAFollowerThatReturnsBrieflyAfterAnElectionFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, served := range []int{1, 10, logentry.OpeningLength, logentry.OpeningLength + 1, 3 * logentry.OpeningLength} {
		t.Run(fmt.Sprint(served, " served since"), func(t *testing.T) {
			t.Parallel()
			f, way := newTapped(t, func(msg feedwire.Message) {
				if head, ok := msg.(*feedwire.Head); ok {
					head.Mark = logentry.Mark{}
				}
			})
			way.cut.Store(true)
			f.elect()
			f.putMany(served-1, "elected")
			way.cut.Store(false)
			f.reach(f.store)
			f.followsAfterATrim()
		})
	}
}

// catchUpWithoutAQuorum gives a follower a stint of so many versions, and no proof.
func (f *forked) catchUpWithoutAQuorum(versions int) {
	f.before = f.store.Head()
	f.store.NoQuorum.Store(true)
	defer f.store.NoQuorum.Store(false)
	f.store.Reset(f.before)
	f.putMany(versions, "served")
	f.lost = f.store.Head()
	f.awaitMark()
	f.stop()
}

func TestAFollowerWithNoMarkNearItsFloorFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	away := func(f *forked) {
		f.stop()
		f.putMany(logentry.OpeningLength, "lost")
	}
	for name, leave := range map[string]func(*forked){
		"it has had no mark":                func(f *forked) { away(f); f.stopWith(logentry.Mark{}) },
		"it has just caught up":             func(f *forked) { away(f); f.stopUnmarked() },
		"it has caught up without a quorum": func(f *forked) { f.catchUpWithoutAQuorum(logentry.OpeningLength + 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			leave(f)
			f.rewind()
			f.putMany(logentry.OpeningLength, "other")
			f.store.Trim()
			f.restart()
			f.staysBehind()
			f.store.Restore(feedtest.Log{Position: logentry.Genesis("test", 10_000), Snapshot: f.lost.Snapshot.WithVersion(10_000)})
			f.reach(f.store)
		})
	}
}

func TestAFollowerThatCaughtUpFarIntoAStintFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	for _, served := range []int{logentry.OpeningLength + 1, 3 * logentry.OpeningLength} {
		t.Run(fmt.Sprint(served, " served"), func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.catchUpWithoutAQuorum(served)
			f.followsAfterATrim()
		})
	}
}

func TestAFollowerWithAnEarlierReleasesFloorFollowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	f := &forked{store: newStore(t), cfg: feed.Config{Dir: t.TempDir()}}
	f.putMany(logentry.OpeningLength+1, "served")
	f.follower = follow(t, f.store, f.cfg)
	saved := f.until("saved", func(s feed.Stats) bool { return s.Saved == 1 }).SavedVersion
	f.stopAt(feedwire.Floor{Position: logentry.Position{Version: saved}})
	f.followsAfterATrim()
}

func TestAFollowerWithAnEarlierReleasesFloorPastItsCheckpointFollowsItsOwnHistory(t *testing.T) {
	t.Parallel()
	for name, follows := range map[string]func(*forked){
		"at once":      func(f *forked) { f.restart(); f.reach(f.store) },
		"after a trim": (*forked).followsAfterATrim,
	} {
		for _, refused := range []bool{false, true} { // As 31564537 has left it.
			t.Run(fmt.Sprint(name, ", once refused: ", refused), func(t *testing.T) {
				t.Parallel()
				f := newForked(t, false)
				f.stopAt(feedwire.Floor{Position: logentry.Position{Version: f.lost.Position.Version}, Lost: refused})
				f.store.ForgetStints()
				follows(f)
			})
		}
	}
}

func TestAFloorWithNoHashStillGuardsAgainstALoss(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*forked){
		"a later build issues the version again": func(f *forked) {
			f.store.ForgetStints()
			f.store.Reset(f.lost)
			f.putMany(3, "other")
		},
		"the checkpoint shows it": func(f *forked) { f.rewind(); f.store.ForgetStints() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			f.stop()
			f.stopAt(feedwire.Floor{Position: logentry.Position{Version: f.store.Put("clicks", "served")}})
			lose(f)
			f.restart()
			f.staysBehind()
		})
	}
}

func TestAFollowerWithAnEarlierReleasesFloorFollowsNoOtherHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	f := newForked(t, false)
	f.stopAt(feedwire.Floor{Position: logentry.Position{Version: f.lost.Position.Version}})
	f.rewind()
	f.store.Trim()
	f.restart()
	f.staysBehind()
	f.followsARestore()
}

// withCheckpointAlone returns a stopped follower that has lost its floor, and the checkpoint that it has, which no print reaches.
func withCheckpointAlone(t *testing.T, marked bool) (_ *forked, checkpoint func() []byte) {
	f := &forked{store: newStore(t), cfg: feed.Config{Dir: t.TempDir()}}
	f.before = f.store.Head()
	f.putMany(logentry.OpeningLength+1, "served")
	f.lost = f.store.Head()
	witness := &forked{store: f.store, lost: f.lost, follower: follow(t, f.store, feed.Config{})}
	witness.awaitMark()
	f.follower = follow(t, f.store, f.cfg)
	f.until("saved", func(s feed.Stats) bool { return s.Saved == 1 })
	f.stop()
	path := filepath.Join(f.cfg.Dir, "checkpoint")
	testkit.Check(os.Remove(filepath.Join(f.cfg.Dir, "floor")))
	if !marked {
		var file bytes.Buffer
		testkit.Check(feedwire.WriteCheckpoint(&file, feedwire.Label{Identity: f.store.Identity, Position: f.lost.Position}, f.lost.Snapshot))
		testkit.Check(os.WriteFile(path, file.Bytes(), 0o600))
	}
	return f, func() []byte { return testkit.Must(os.ReadFile(path)) }
}

func TestACheckpointsMarkShowsItsOwnHistoryAfterATrim(t *testing.T) {
	t.Parallel()
	f, _ := withCheckpointAlone(t, true)
	f.followsAfterATrim()
}

func TestACheckpointWithNoMarkOpensWhole(t *testing.T) {
	t.Parallel()
	f, _ := withCheckpointAlone(t, false)
	f.store.Put("clicks", "later")
	f.restart()
	f.reach(f.store)
	f.until("fetched nothing", func(s feed.Stats) bool { return s.Ready && s.FromStore+s.FromPeers == 0 })
}

func TestAFollowerWithACheckpointAloneKeepsItBesideAnotherHistory(t *testing.T) {
	t.Parallel()
	for name, marked := range map[string]bool{"with a mark": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, checkpoint := withCheckpointAlone(t, marked)
			before := checkpoint()
			f.rewind()
			f.putMany(logentry.OpeningLength, "other")
			f.store.Trim()
			f.restart()
			if f.staysBehind(); !bytes.Equal(checkpoint(), before) {
				t.Error("the checkpoint was overwritten")
			}
		})
	}
}
