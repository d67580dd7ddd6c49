package backup

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheWithheldFileSwitchesOffOnlyWhatAWriterHad(t *testing.T) {
	s := placement.Segment{ID: 1, Name: "s", End: 1, Content: "c", URI: "u", Online: []placement.ServerID{0}, Offline: []placement.ServerID{1, 2}, Disabled: []placement.ServerID{2}}
	backup := history{Snapshot: testkit.Must(placement.Empty(0).Seal(&placement.Delta{
		Servers: []placement.Server{{ID: 0, Name: "on"}, {ID: 1, Name: "loading"}, {ID: 2, Name: "off"}},
		Tables:  []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}},
	}))}
	head := backup.put("x", "unseen")
	r, _, err := restoreIn(t, t.TempDir(), backup, Options{Routers: []string{head.since(head).router(t)}})
	if err != nil {
		t.Fatal(err)
	}
	if file := string(testkit.Must(os.ReadFile(r.WithheldFile))); !strings.Contains(file, `"offline":["off"],"switched_off":true`) || !strings.Contains(file, `"loading"`) {
		t.Errorf("the file has %s", file)
	}
}
