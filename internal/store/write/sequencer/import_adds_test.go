package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

// addsBeside reports whether an import of a line passes, though a rival has rebuilt day 1 since its base.
func addsBeside(t *testing.T, run race, rival write, line string) (added bool) {
	synctest.Test(t, func(t *testing.T) {
		err, rivalErr := run(newStore(t, change(add("t", "am", 1))), importOf(client.ImportOptions{}, line), rival)
		if added = err == nil; rivalErr != nil || !added && !strings.Contains(err.Error(), "Make the file again") {
			t.Fatalf("the import got %v, and its rival %v", err, rivalErr)
		}
	})
	return added
}

func TestAnImportAddsNoFileThatARebuildMayHaveRead(t *testing.T) {
	rebuilding := change(rebuild("day", `"am"`))
	for name, c := range map[string]struct {
		run   race
		rival write
	}{
		"before it starts": {beforeItStarts, rebuilding},
		"while it loads":   {whileItLoads, rebuilding},
		"on its way":       {onItsWay, rebuilding},
		"by a prune":       {beforeItStarts, importOf(prune, line("t", "day", 1))},
	} {
		for day, passes := range map[int]bool{1: false, 2: true} {
			for _, file := range []string{line("t", "pm", day), large(line("t", "pm", day))} {
				if addsBeside(t, c.run, c.rival, file) != passes {
					t.Errorf("%s, day %d, %d bytes: passed is %t", name, day, len(file), !passes)
				}
			}
		}
	}
	if addsBeside(t, beforeItStarts, inTurn(rebuilding, trim), line("t", "pm", 1)) {
		t.Error("it passed once the rebuild had left the log")
	}
}

func TestAnImportAddsNoFileThatAnUnseenPruneHasRead(t *testing.T) {
	for staged, pruning := range map[bool]write{false: importOf(prune, line("t", "day", 1)), true: importOf(prune, large(line("t", "day", 1)))} {
		for day, passes := range map[int]bool{1: false, 2: true} {
			for _, file := range []string{line("t", "pm", day), large(line("t", "pm", day))} {
				if staged && file != line("t", "pm", day) {
					continue // A table has one stage, which the prune would take over.
				}
				if addsBeside(t, onItsWay, pruning, file) != passes {
					t.Errorf("day %d, %d bytes: passed is %t", day, len(file), !passes)
				}
			}
			synctest.Test(t, func(t *testing.T) {
				err, pruneErr := beforeItStarts(newStore(t, change(add("t", "am", 1))), guarded(add("t", "pm", day)), pruning)
				if pruneErr != nil || (err == nil) != passes {
					t.Errorf("day %d: a guarded add got %v, and the prune %v", day, err, pruneErr)
				}
			})
		}
	}
}

func TestAnImportAddsNoFileThatAPruneBeyondTheLogHasRead(t *testing.T) {
	if addsBeside(t, beforeItStarts, inTurn(importOf(prune, line("t", "day", 1)), trim), line("t", "pm", 1)) {
		t.Error("it passed")
	}
}

func TestAnImportAddsNoFileThatARebuildOfAnEmptyDayHasReadBeyondTheLog(t *testing.T) {
	rebuilding := change(rebuild("day", ""))
	for day, passes := range map[int]bool{1: false, 2: true} {
		if addsBeside(t, beforeItStarts, inTurn(rebuilding, inTurn(change(add("t", "late", 2)), trim)), line("t", "pm", day)) != passes {
			t.Errorf("day %d: passed is %t", day, !passes)
		}
	}
	if addsBeside(t, beforeItStarts, inTurn(rebuilding, inTurn(importOf(client.ImportOptions{}, large(line("t", "past", 0))), trim)), line("t", "pm", 1)) {
		t.Error("it passed after a large import")
	}
}

func TestARebuildBarsNoImportBesideWhatItsVersionMerelyAdded(t *testing.T) {
	for name, rival := range map[string]write{
		"at another time":  change(rebuild("day", `"am"`), add("t", "late", 2)),
		"in another table": change(strings.Replace(rebuild("day", `"am"`), `"t"`, `"u"`, 1), add("t", "late", 2)),
		"by a prune":       importOf(prune, line("u", "day", 2), line("t", "am", 1), line("t", "late", 2)),
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(add("t", "am", 1), add("u", "am", 2)))
			err, rivalErr := beforeItStarts(s, importOf(client.ImportOptions{}, line("t", "pm", 2)), rival)
			testkit.Check(rivalErr)
			if err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestAnImportAddsNoFileThatWasRebuiltIntoAnotherTable(t *testing.T) {
	moving := change(`{"op":"replace","table":"t","unchanged_since":BASE,"drop":["am"],"add":[]}`, add("u", "day", 1))
	for _, table := range []string{"t", "u"} {
		for day, passes := range map[int]bool{1: false, 2: true} {
			if addsBeside(t, beforeItStarts, moving, line(table, "pm", day)) != passes {
				t.Errorf("table %s, day %d: passed is %t", table, day, !passes)
			}
		}
	}
}

// guardedDay adds a day to table t, as a rebuild of it.
func guardedDay(day int) write {
	segment := strings.Replace(line("t", fmt.Sprint("day-", day), day), `"table":"t",`, "", 1)
	return change(`{"op":"replace","table":"t","unchanged_since":BASE,"drop":[],"add":[` + segment + `]}`)
}

func TestARebuildBeyondTheLogBarsOnlyItsOwnTime(t *testing.T) {
	for _, days := range []int{1, 20} {
		rival := change(add("t", "late", 2))
		for day := range days {
			rival = inTurn(rival, guardedDay(10+2*day))
		}
		for day, passes := range map[int]bool{2: true, 10: false, 11: true, 8 + 2*days: false, 90: true} {
			if addsBeside(t, beforeItStarts, inTurn(rival, trim), line("t", "pm", day)) != passes {
				t.Errorf("%d rebuilds, day %d: passed is %t", days, day, !passes)
			}
		}
	}
}

func TestARebuildIntoAnotherTableIsRememberedBeyondTheLog(t *testing.T) {
	backfill := change(strings.Replace(rebuild("day", ""), `"t"`, `"old"`, 1), `{"op":"backfill","table":"h"}`)
	for day, passes := range map[int]bool{1: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(add("old", "day-0", 0), add("new", "day-3", 3), join(bySegments)))
			err, rivalErr := beforeItStarts(s, importOf(client.ImportOptions{}, line("new", "file", day)), inTurn(backfill, trim))
			if rivalErr != nil || (err == nil) != passes {
				t.Errorf("day %d: the import got %v, and the backfill %v", day, err, rivalErr)
			}
		})
	}
}
