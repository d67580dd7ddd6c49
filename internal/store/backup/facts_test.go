package backup

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func newStore() *placement.Snapshot {
	return testkit.Must(placement.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{upgrade.Fact(), premise.DataUnknownBefore(0)}}))
}

// commit makes a change as the sequencer does, with no log behind it.
func commit(head *placement.Snapshot, body string) (*placement.Snapshot, error) {
	change := testkit.Must(ops.Parse([]byte(strings.ReplaceAll(body, "HEAD", fmt.Sprint(head.Version())))))
	draft, err := change.Evaluate(head, 100*head.Version())
	if err != nil {
		return nil, err
	}
	if change.IfVersion == nil {
		if err := change.Premises(nil, nil, "", nil).CheckEffects(draft, head, nil); err != nil {
			return nil, err
		}
	}
	delta := testkit.Must(draft.Delta(func(placement.ServerID, placement.SegmentID) bool { return true }))
	draft.AddRecords(delta)
	return head.Seal(premise.NoteData(head, delta, ""))
}

func rollForward(t *testing.T, backup, later *placement.Snapshot) (*Report, *placement.Snapshot) {
	at := testkit.Must(consensus.OpenOffline(t.TempDir(), "member", "store"))
	defer at.Close()
	options := Options{Network: new(netx.Network), Above: 1e12, Routers: []string{history{Snapshot: later}.router(t)}}
	r := testkit.Must(Restore(t.Context(), at, history{Snapshot: backup}.backup(), options))
	seed, _ := at.OwnSeed()
	file := testkit.Must(os.Open(seed.Path))
	defer file.Close()
	return r, testkit.Must(placement.Read(file, nil))
}

func TestARollForwardPermitsNothingThatWasRefused(t *testing.T) {
	const (
		on       = `"replicas":["a"]`
		begun    = `{"ops":[{"op":"server","server":"a","state":"up"},{"op":"add","table":"t","segment":"g","growing":true,` + on + `},{"op":"add","table":"t","segment":"am","start":0,"end":9,` + on + `}]}`
		other    = `{"ops":[{"op":"add","table":"other","segment":"x",` + on + `}]}`
		settle   = `{"ops":[{"op":"table","table":"t","settings":{"rebuilds_settled":"HEAD"}}]}`
		commitTo = `{"op":"replace","table":"t","drop":["g"],"add":[{"segment":"to-%s","start":50,"end":60,` + on + `},{"segment":%[1]q,"growing":true,"uri":"next",` + on + `}]}`
	)
	for name, c := range map[string]struct {
		cause, refused string
		settles        bool
	}{
		"a late file of a rebuilt time": {
			`{"ops":[{"op":"replace","table":"t","unchanged_since":HEAD,"drop":["am"],"add":[{"segment":"day","start":0,"end":9,` + on + `}]}]}`,
			`{"ops":[{"op":"add","table":"t","segment":"late","start":1,"end":2,` + on + `}]}`, true,
		},
		"a second commit": {`{"if_version":HEAD,"ops":[` + fmt.Sprintf(commitTo, "g") + `]}`, `{"ops":[` + fmt.Sprintf(commitTo, "h") + `]}`, true},
		"a scheme that a key refutes": {
			`{"ops":[{"op":"add","table":"t","segment":"keyed","partition":3,"key":"8",` + on + `}]}`,
			`{"ops":[{"op":"table","table":"t","settings":{"partition_function":"modulo","partition_count":"4"},"from_rows":true}]}`, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			before := testkit.Must(commit(newStore(), begun))
			caused := testkit.Must(commit(before, c.cause))
			later := testkit.Must(commit(caused, other))
			if _, err := commit(later, c.refused); err == nil {
				t.Fatal("it passed before the restore")
			}
			for backup, unsettled := range map[*placement.Snapshot]string{caused: "[]", before: map[bool]string{true: "[t]", false: "[]"}[c.settles]} {
				r, restored := rollForward(t, backup, later)
				if _, err := commit(restored, c.refused); err == nil {
					t.Errorf("it passed after a restore from version %d", backup.Version())
				}
				if fmt.Sprint(r.Unsettled) != unsettled {
					t.Errorf("the report names %v, want %s", r.Unsettled, unsettled)
				}
				if backup == before && c.settles {
					testkit.Must(commit(testkit.Must(commit(restored, settle)), c.refused))
				}
			}
		})
	}
}

func TestARollForwardKnowsOfAFirstRebuildOfSegmentsThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	add := func(name string) string {
		return `{"op":"add","table":"t","segment":"` + name + `","start":0,"end":9,"replicas":["a"]}`
	}
	backup := testkit.Must(commit(newStore(), `{"ops":[{"op":"server","server":"a","state":"up"}]}`))
	later := testkit.Must(commit(backup, `{"ops":[`+add("am")+`]}`))
	later = testkit.Must(commit(later, `{"ops":[{"op":"replace","table":"t","unchanged_since":HEAD,"drop":["am"],"add":[{"segment":"day","start":0,"end":9,"replicas":["a"]}]}]}`))
	_, restored := rollForward(t, backup, later)
	_, err := commit(restored, `{"ops":[`+add("late")+`]}`)
	testkit.KnownBug(t, "a late file passes a rebuild of which only the lost log knew", err == nil)
}

func TestARollForwardRemembersThatThereWasAnEngine(t *testing.T) {
	t.Parallel()
	backup := history{Snapshot: testkit.Must(backedUp().Seal(&placement.Delta{Facts: []placement.Fact{{Key: "had-engine", Value: "true"}}}))}
	if _, restored := rollForward(t, backup.Snapshot, backup.put("w", "w0").Snapshot); restored.Fact("had-engine") == "" {
		t.Error("a stub would be let in")
	}
}
