package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func growing(name string) string {
	return fmt.Sprintf(`{"op":"add","table":"t","segment":%q,"growing":true,"uri":%[1]q,"replicas":["SERVER"]}`, name)
}

func TestAnImportPassesARebuildOfSegmentsThatItsFileLacks(t *testing.T) {
	corrected := func(name string, day int) string { return with(`"content":"2"`, line("t", name, day)) }
	for name, run := range map[string]race{"while it loads": whileItLoads, "on its way": onItsWay} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, change(add("t", "first", 0), add("t", "am", 1), add("t", "last", 2)))
				err, rebuildErr := run(s, importOf(client.ImportOptions{}, corrected("first", 0), corrected("last", 2)), change(rebuild("day", `"am"`)))
				if err != nil || rebuildErr != nil {
					t.Errorf("the import got %v, and the rebuild %v", err, rebuildErr)
				}
			})
		})
	}
}

func TestAGuardedCompactionMayAddASecondStreamByAnOpOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("t", "am", 1), growing("first")))
		ops := []string{`{"op":"replace","table":"t","drop":["am"],"add":[{"segment":"day","replicas":["SERVER"]}]}`, growing("second")}
		if change(ops...)(s, "a") == nil {
			t.Fatal("it passed with no if_version")
		}
		if err := guarded(ops...)(s, "a"); err != nil {
			t.Error(err)
		}
	})
}

func TestALargeRevertDoesNotReadItsTableForEachCommitOfAStream(t *testing.T) {
	const segments, commits = 1000, 200
	var adds, drops []string
	for i := range segments {
		name := fmt.Sprint("s", i)
		// The uris are long, so that the revert is staged.
		adds, drops = append(adds, with(fmt.Sprintf(`"uri":"%01000d"`, i), add("t", name, i))), append(drops, drop("t", name))
	}
	allocations := func(commits int) float64 {
		var successors []string
		for i := range commits {
			successors = append(successors, growing(fmt.Sprint("g", i)))
		}
		return testing.AllocsPerRun(1, func() {
			synctest.Test(t, func(t *testing.T) {
				err, commitErr := onItsWay(newStore(t, change(adds...), change(drops...)), revert(0), change(successors...))
				testkit.Check(err)
				testkit.Check(commitErr)
			})
		})
	}
	if each := (allocations(commits) - allocations(1)) / commits; each > segments/2 {
		t.Errorf("each commit cost %.0f allocations", each)
	}
}

func TestAnImportGivesWayToARebuildOfTheVeryTimeThatItTakesFrom(t *testing.T) {
	for name, run := range map[string]race{"while it loads": whileItLoads, "on its way": onItsWay} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, change(add("t", "am", 1), add("t", "pm", 1)))
				err, rebuildErr := run(s, importOf(client.ImportOptions{}, with(`"content":"2"`, line("t", "pm", 1))), change(rebuild("day", `"am"`)))
				if !strings.Contains(fmt.Sprint(err), "out of date") || rebuildErr != nil {
					t.Errorf("the import got %v, and the rebuild %v", err, rebuildErr)
				}
			})
		})
	}
}

func TestALargeRevertOfBothHalvesNoticesAReloadOfEither(t *testing.T) {
	ops := []string{add("old", "kept", 5000), add("new", "kept", 5001)}
	var drops []string
	for i := range 2000 {
		table, name := []string{"old", "new"}[i/1000], fmt.Sprint("s", i)
		ops, drops = append(ops, with(fmt.Sprintf(`"uri":"%01000d"`, i), add(table, name, i))), append(drops, drop(table, name))
	}
	for _, day := range []int{1, 1001} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(ops...), change(join(bySegments)), changeWith(`"force":true,`, drops...))
			err, reloadErr := onItsWay(s, revert(0), change(add("new", "again", day)))
			if !strings.Contains(fmt.Sprint(err), "would come back") || reloadErr != nil {
				t.Errorf("day %d: the revert got %v, and the reload %v", day, err, reloadErr)
			}
		})
	}
}
