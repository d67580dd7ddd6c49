package backup

import (
	"testing"

	"github.com/tidemark/tidemark/client"
)

// `ingest` makes a missing table again from the topic's start, so nothing shows that its old segments may be added.
func TestATopicsSegmentIsNeverAnOrphan(t *testing.T) {
	const ofTopic = "0-0-to-100-of-6f1c0e52a1b24c3d-00112233445566ff.parquet"
	for name, want := range map[string]string{
		"plain.parquet": "[clicks/plain.parquet] [] []",
		ofTopic:         "[] [] [clicks/" + ofTopic + "]",
	} {
		stray := held(2, name, client.Kept)
		stray.Table = "clicks"
		tally := tallyOfOne()
		tally.answer("a", lastVersion, held(1, "listed", client.Kept), stray)
		if got := tally.offers(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
