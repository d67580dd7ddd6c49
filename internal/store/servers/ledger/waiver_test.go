package ledger

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func put(segments ...placement.Segment) placement.TableDelta {
	return placement.TableDelta{Name: "t", Put: segments}
}

func drop(segments ...placement.Segment) placement.TableDelta {
	td := placement.TableDelta{Name: "t"}
	for _, s := range segments {
		td.Remove = append(td.Remove, s.Name)
	}
	return td
}

func on(segments []placement.Segment, servers ...placement.ServerID) (moved []placement.Segment) {
	for _, s := range segments {
		s.Online = servers
		moved = append(moved, s)
	}
	return moved
}

func TestALargeForcedChangeWaivesNoOtherSegmentsLastCopy(t *testing.T) {
	for name, change := range map[string]func(*world, []placement.Segment) placement.TableDelta{
		"a drop":                       func(_ *world, all []placement.Segment) placement.TableDelta { return drop(all...) },
		"a move":                       func(_ *world, all []placement.Segment) placement.TableDelta { return put(on(all, 1)...) },
		"a move to an external server": func(_ *world, all []placement.Segment) placement.TableDelta { return put(on(all, external)...) },
		"a switch":                     func(w *world, all []placement.Segment) placement.TableDelta { return w.stage(drop(all...)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			others := w.many("early", maxNamed)
			last := w.fresh("t", "last", 0)
			others = append(others, w.many("late", 1)...)
			w.commit(false, put(append(others, last)...))
			w.commit(false, drop(last))
			w.commit(false, put(w.fresh("t", "last", external)))

			w.commit(true, change(w, others))
			if w.mayUnload(0, RefOf("t", &last)) || w.mayRetire(0) {
				t.Error("the copy may go")
			}
			w.revise(func(e *Entry) {
				if e.Name != last.Name {
					e.Servers = nil
				}
			})
			if w.mayUnload(0, RefOf("t", &last)) || w.mayRetire(0) {
				t.Error("the copy may go once the others have")
			}
		})
	}
}

func TestALargeForcedChangeFreesWhatItLeavesToExternalServers(t *testing.T) {
	renewed := func(w *world, n int) placement.TableDelta { return put(on(w.many("s", n), external)...) }
	for name, change := range map[string]func(*world, []placement.Segment) placement.TableDelta{
		"a move":    func(_ *world, all []placement.Segment) placement.TableDelta { return put(on(all, external)...) },
		"a refresh": func(w *world, all []placement.Segment) placement.TableDelta { return renewed(w, len(all)) },
		"a switch":  func(w *world, all []placement.Segment) placement.TableDelta { return w.stage(renewed(w, len(all))) },
		"a switch that keeps one name": func(w *world, all []placement.Segment) placement.TableDelta {
			td := renewed(w, 1)
			td.Remove = drop(all[1:]...).Remove
			return w.stage(td)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			all := w.many("s", maxNamed+1)
			w.commit(false, put(all...))
			w.commit(false, put(on(all[:1], 1)...))
			w.commit(true, change(w, all))
			if !w.mayUnload(1, RefOf("t", &all[0])) || !w.mayRetire(1) {
				t.Error("a copy that the change unlisted is kept")
			}
			w.revise(func(e *Entry) {
				if e.Version == w.head.Version() {
					e.Servers = nil
				}
			})
			if !w.mayUnload(0, RefOf("t", &all[0])) || !w.mayRetire(0) {
				t.Error("an earlier copy is kept")
			}
		})
	}
}
