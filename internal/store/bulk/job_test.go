package bulk

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// scripted returns a member at version 1, which is empty unless it stages a table
// with the given notes. Its writes meet the given errors in turn.
func scripted(t *testing.T, notes placement.Attrs, outcomes ...error) Member {
	delta := &placement.Delta{Version: 1}
	if notes != nil {
		delta.Tables = []placement.TableDelta{{Name: placement.StagedName("t"), Settings: notes}}
	}
	h := history.New(logentry.Position{}, upgrade.Empty(0))
	head := testkit.Must(upgrade.Empty(0).Seal(delta))
	if err := h.Publish([]logentry.Entry{logentry.New(logentry.Position{}, nil, testkit.Must(delta.AppendBinary(nil)))}, head); err != nil {
		t.Fatal(err)
	}
	return Member{History: h, Sync: func(context.Context) error { return nil }, Write: func(context.Context, intake.Part) (uint64, error) {
		if len(outcomes) == 0 {
			t.Error("a change too many was sent")
			return 0, errors.New("too many")
		}
		err := outcomes[0]
		outcomes = outcomes[1:]
		return 2, err
	}}
}

func TestARefusalAfterAnUnansweredAttemptLeavesTheOutcomeOpen(t *testing.T) {
	no := func(code refusal.Code) error { return refusal.New(code, "%s", code) }
	for name, c := range map[string]struct {
		stage    *stage.Order
		outcomes []error
		want     refusal.Code
	}{
		"refused at once": {nil, []error{no(refusal.Busy), no(refusal.NeedsForce)}, refusal.NeedsForce},
		"a change":        {nil, []error{no(refusal.Unavailable), no(refusal.Busy), no(refusal.NeedsForce)}, refusal.Unavailable},
		"a switch":        {&stage.Order{Step: stage.Switch}, []error{no(refusal.Unavailable), no(refusal.Invalid)}, refusal.Unavailable},
		"a fill":          {&stage.Order{Step: stage.Fill}, []error{no(refusal.Unavailable), no(refusal.Invalid)}, refusal.Invalid},
		"overtaken":       {nil, []error{no(refusal.Unavailable), no(refusal.Changed)}, refusal.Changed},
	} {
		job := scripted(t, nil, c.outcomes...).Start(premise.Import(false), 1)
		if _, err := job.send(t.Context(), part{stage: c.stage}); !refusal.Is(err, c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
		job.Close()
	}
}

func TestAJobWithNothingLeftToDoIsAcknowledgedAsAChangeIs(t *testing.T) {
	late := errors.New("a router lacks the version")
	im := testkit.Must(scripted(t, nil, late).Import(t.Context(), strings.NewReader(""), client.ImportOptions{}, t.TempDir()))
	defer im.Close()
	if last := im.Commit(t.Context(), func(client.ImportProgress) {}); last.Done || !strings.Contains(last.Error, late.Error()) {
		t.Errorf("the import did not wait: %+v", last)
	}
	if _, err := scripted(t, nil, late).Revert(t.Context(), client.Revert{From: 1, To: 1}); !errors.Is(err, late) {
		t.Errorf("the revert did not wait: %v", err)
	}
	if _, err := scripted(t, nil).Revert(t.Context(), client.Revert{From: 1, To: 1, DryRun: true}); err != nil {
		t.Errorf("a dry run got %v", err)
	}
}
