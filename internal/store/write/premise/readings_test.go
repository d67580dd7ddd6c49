package premise

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A job overlooks some edits that a writer's if_version must meet, and meets some that a writer overlooks.
func TestAWriterAndAJobDoNotShareAReading(t *testing.T) {
	meta := history.Meta{Token: string(Import(false))}
	imported := logentry.New(logentry.Position{}, meta.Encode(), adding("a", 1)[0].Delta)
	var r Readings
	for _, job := range []Job{"other", "", "other"} {
		got := testkit.Must(r.changed(imported, job)).listed
		if slices.Contains(got, Imported("a")) != (job != "") {
			t.Errorf("job %q reads %v", job, got)
		}
	}
}
