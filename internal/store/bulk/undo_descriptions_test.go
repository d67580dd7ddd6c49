package bulk

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARevertKeepsTheSettingsThatLaterDataIsReadBy(t *testing.T) {
	type settings = map[string]string
	set := func(s settings) client.Op { return setting("t", s) }
	first, second, third := putOn("x", "t", "day-1", "1"), putOn("x", "t", "day-2", "2"), putOn("x", "t", "day-3", "3")
	for name, c := range map[string]struct {
		before, reverted, later []client.Op
		want                    settings
		kept                    bool
	}{
		"columns, with no later load": {
			before:   []client.Op{first, set(settings{"x_sql1_00": "old"})},
			reverted: []client.Op{second, set(settings{"x_sql1_00": "new"})},
			want:     settings{"x_sql1_00": "old"},
		},
		"columns, with a later load": {
			before:   []client.Op{first, set(settings{"x_sql1_00": "old", "x_owner": "old"})},
			reverted: []client.Op{second, set(settings{"x_sql1_00": "new", "x_owner": "new"})},
			later:    []client.Op{third},
			want:     settings{"x_sql1_00": "new", "x_owner": "old"}, kept: true,
		},
		"columns, of which one piece was set since": {
			before:   []client.Op{first, set(settings{"x_sql1_00": "old", "x_sql1_01": "old"})},
			reverted: []client.Op{set(settings{"x_sql1_00": "new", "x_sql1_01": "new"})},
			later:    []client.Op{set(settings{"x_sql1_01": "newer"})},
			want:     settings{"x_sql1_00": "new", "x_sql1_01": "newer"}, kept: true,
		},
		"the end of a folder's ownership": {
			before:   []client.Op{first, set(settings{synced.SettingSource: "folder"})},
			reverted: []client.Op{set(settings{synced.SettingSource: ""})},
			later:    []client.Op{second},
			want:     settings{}, kept: true,
		},
		"a topic's first version": {
			before:   []client.Op{putOn("x", "other", "a", "0")},
			reverted: []client.Op{first, set(settings{"x_kafka_topic": "clicks", "x_sql1_00": "new"})},
			later:    []client.Op{second},
			want:     settings{"x_kafka_topic": "clicks", "x_sql1_00": "new"}, kept: true,
		},
		"the replicas that a pass chose": {
			before:   []client.Op{first, set(settings{"replicas": "2", synced.SettingReplicas: "2"})},
			reverted: []client.Op{second, set(settings{"replicas": "1", synced.SettingReplicas: "1"})},
			later:    []client.Op{third},
			want:     settings{"replicas": "2", synced.SettingReplicas: "2"},
		},
		"the end of a pass": {
			before:   []client.Op{first, set(settings{synced.SettingSource: "folder", synced.SettingPending: "loading"})},
			reverted: []client.Op{second, set(settings{synced.SettingPending: ""})},
			want:     settings{synced.SettingSource: "folder"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newRowModel(t.TempDir())
			m.apply(c.before...)
			m.apply(c.reverted...)
			version := m.History.Extent().Head
			if c.later != nil {
				m.apply(c.later...)
			}
			result := testkit.Must(m.Revert(t.Context(), client.Revert{From: version, To: version, Force: true}))
			_, head := m.History.Head()
			if got := head.Table("t").Settings(); !maps.Equal(got, c.want) || slices.Contains(result.KeptNames, "table t") != c.kept {
				t.Errorf("the settings are %v, and it kept %q", got, result.KeptNames)
			}
		})
	}
}

func TestASyncedTableThatLosesAFileAndKeepsItsColumnsIsMarked(t *testing.T) {
	for name, undo := range map[string]func(*rowModel, uint64) error{
		"a revert": func(m *rowModel, bad uint64) error {
			_, err := m.Revert(t.Context(), client.Revert{From: bad, To: bad})
			return err
		},
		"an import": func(m *rowModel, _ uint64) error {
			const file = `{"table":"t","segment":"day-1","content":"1","replicas":["x"]}
{"table":"t","segment":"day-3","content":"3","replicas":["x"]}`
			return m.run(t, file, client.ImportOptions{Prune: true, Base: m.History.Extent().Head})
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newRowModel(t.TempDir())
			m.apply(putOn("x", "t", "day-1", "1"), setting("t", map[string]string{synced.SettingSource: "folder", "x_sql1_00": "numbers"}))
			m.apply(putOn("x", "t", "day-2", "2"), setting("t", map[string]string{"x_sql1_00": "text"}))
			bad := m.History.Extent().Head
			m.apply(putOn("x", "t", "day-3", "3"))
			testkit.Check(undo(m, bad))
			m.expectRows(t, "1", "3")
			if _, head := m.History.Head(); synced.MarkIn(head.Table("t").Settings()).State != synced.Behind {
				t.Errorf("the settings are %v", head.Table("t").Settings())
			}
		})
	}
}

func TestASyncedTableIsDoubtedWheneverItsColumnsMayNotSuitItsFiles(t *testing.T) {
	drop := func(name string) client.Op {
		return client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "t", Name: name}}
	}
	passed := func(base string) client.Op { return setting("t", map[string]string{"x_sync_base": base}) }
	revert := func(m *rowModel, version uint64) {
		testkit.Must(m.Revert(t.Context(), client.Revert{From: version, To: version, OtherRows: true}))
	}
	for name, c := range map[string]struct {
		undo    func(m *rowModel, day3 uint64)
		doubted bool
	}{
		"a revert of the last load": {undo: revert},
		"a revert before another load": {undo: func(m *rowModel, day3 uint64) {
			m.apply(putOn("x", "t", "day-4", "4"), passed("4"))
			revert(m, day3)
		}},
		"a revert of the last of two files that were as wide": {doubted: true, undo: func(m *rowModel, day3 uint64) {
			m.apply(drop("day-2"), passed("4"))
			revert(m, day3)
		}},
		"a revert of a table that is behind already": {doubted: true, undo: func(m *rowModel, day3 uint64) {
			behind := synced.Mark{Trouble: synced.Trouble{State: synced.Behind, Why: "a file has gone"}}
			m.apply(putOn("x", "t", "day-4", "4"), setting("t", map[string]string{"x_sql1_00": "wider", synced.SettingMark: behind.String()}))
			revert(m, day3)
		}},
		"an import that only brings a file": {doubted: true, undo: func(m *rowModel, _ uint64) {
			testkit.Check(m.run(t, `{"table":"t","segment":"day-4","content":"4","replicas":["x"]}`, client.ImportOptions{}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newRowModel(t.TempDir())
			m.apply(putOn("x", "t", "day-1", "1"), putOn("x", "t", "day-2", "2"), setting("t", map[string]string{synced.SettingSource: "folder", "x_sql1_00": "text"}))
			m.apply(putOn("x", "t", "day-3", "3"), passed("3"))
			c.undo(m, m.History.Extent().Head)
			_, head := m.History.Head()
			if mark := synced.MarkIn(head.Table("t").Settings()); mark.Doubted != c.doubted || (mark.State == synced.Behind) != c.doubted {
				t.Errorf("the mark is %v", mark)
			}
		})
	}
}
