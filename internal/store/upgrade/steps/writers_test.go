package steps

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/baseless"
	"github.com/tidemark/tidemark/placement"
)

func TestEachWriterThatSentAnIDWithNoBaseIsListedOnce(t *testing.T) {
	h := history.New(logentry.Position{}, placement.Empty(0))
	for _, meta := range []history.Meta{
		{Writer: "old", ID: "1"},
		{Writer: "old", ID: "2", RequestID: "R;attempt=1"},
		{Writer: "old", ID: "3", Token: baseless.Stated},
		{Writer: "new", ID: "4", Token: baseless.Stated},
		{Writer: "new, through an old member", ID: "5", RequestID: "base-1f;after=4;attempt=1"},
		{Writer: "with no id", Token: "member's"},
		{Writer: "an import", ID: "6", Token: "import-"},
	} {
		head, _ := h.Head()
		if err := h.Publish([]logentry.Entry{logentry.New(head, meta.Encode(), nil)}, placement.Empty(head.Version+1)); err != nil {
			t.Fatal(err)
		}
	}
	var listed []string
	for _, u := range writersStep.check(State{History: h}) {
		listed = append(listed, u.Name)
	}
	if !slices.Equal(listed, []string{"old"}) {
		t.Errorf("listed %q", listed)
	}
}
