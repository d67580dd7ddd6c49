package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARevertRestoresWholeFromOnlyForALiveTableThatHasNotChanged(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	dawn, hours := hoursFromDawn()
	f.apply(declare("x"), add(hours("old", 0, 48)), add(hours("second", 0, 72)), add(hours("third", 0, 72)))
	join := func(name string) (oldest client.Segment) {
		live := name + "-live"
		oldest = hours(live, 0, 48)
		f.apply(add(oldest), add(hours(live, 48, 72)), settings(name, map[string]string{"history_table": "old", "live_table": live, "whole_from": fmt.Sprint(dawn)}))
		return oldest
	}
	pointAt := func(name, live string) client.Op { return settings(name, map[string]string{"live_table": live}) }

	for name, leave := range map[string]client.Op{
		"switched": pointAt("switched", "second"),
		"dropped":  {Op: client.OpDropTable, Segment: client.Segment{Table: "dropped"}},
	} {
		oldest := join(name)
		left := f.apply(leave)
		f.revertVersions(left, left)
		f.same("whole_from of "+name, f.settingsOf(name)["whole_from"], fmt.Sprint(dawn))

		left = f.apply(leave)
		f.apply(dropOf(oldest))
		if _, err := f.Store().Revert(t.Context(), client.Revert{From: left, To: left}); !strings.Contains(fmt.Sprint(err), "whole_from") {
			t.Errorf("%s: the history's last day was left to a half that lacks it: %v", name, err)
		}
	}

	join("twice")
	left := f.apply(pointAt("twice", "second"))
	f.apply(pointAt("twice", "third"))
	f.revertVersions(left, left)
	f.same("whole_from beside a third live table", f.settingsOf("twice")["whole_from"], "")
}

func TestARevertOfASwitchRestoresWholeFromThoughItWasSetAgain(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	dawn, hours := hoursFromDawn()
	f.apply(declare("x"), add(hours("old", 0, 48)), add(hours("first", 0, 72)), add(hours("second", 0, 72)),
		settings("h", map[string]string{"history_table": "old", "live_table": "first", "whole_from": fmt.Sprint(dawn)}))
	switched := f.apply(settings("h", map[string]string{"live_table": "second"}))
	f.apply(settings("h", map[string]string{"whole_from": fmt.Sprint(dawn + 1)}))
	f.revertVersions(switched, switched)
	f.same("live_table", f.settingsOf("h")["live_table"], "first")
	f.same("whole_from", f.settingsOf("h")["whole_from"], fmt.Sprint(dawn))
}

func TestARevertRejoinsNoHalvesThatHaveChanged(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	dawn, hours := hoursFromDawn()
	f.apply(declare("x"), add(hours("second", 0, 96)))
	for name, c := range map[string]struct {
		wholeFrom string
		since     client.Op
	}{
		"late":   {"", add(hours("late-live", 1, 80))},
		"pushed": {fmt.Sprint(dawn + 36*hour), add(hours("pushed-old", 48, 72))},
	} {
		f.apply(add(hours(name+"-old", 0, 48)), add(hours(name+"-live", 36, 48)),
			settings(name, map[string]string{"history_table": name + "-old", "live_table": name + "-live", "whole_from": c.wholeFrom}))
		left := f.apply(settings(name, map[string]string{"live_table": "second"}))
		f.apply(c.since)
		if _, err := f.Store().Revert(t.Context(), client.Revert{From: left, To: left}); !strings.Contains(fmt.Sprint(err), "whole_from") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARevertRejoinsNoLiveTableThatChangesWhileItLoads(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1, StoreFlags: slowly})
	dawn, hours := hoursFromDawn()
	oldest := hours("first", 24, 48)
	f.apply(declare("x"), add(segment("t", "a", 1, server(0))), add(hours("old", 0, 48)), add(oldest), add(hours("first", 48, 72)), add(hours("second", 0, 72)),
		settings("h", map[string]string{"history_table": "old", "live_table": "first", "whole_from": fmt.Sprint(dawn + 24*hour)}))
	switched := f.apply(drop("t", "a"), settings("h", map[string]string{"live_table": "second"}))
	f.awaitStub(0, 0, 0)
	var refused error
	f.whileLoading(func() error {
		_, refused = f.Store().Revert(f.ctx, client.Revert{From: switched, To: switched})
		return nil
	}, func() { f.apply(dropOf(oldest)) })
	if !strings.Contains(fmt.Sprint(refused), "whole_from") {
		t.Errorf("the history's last day was left to a half that lacks it: %v", refused)
	}
}
