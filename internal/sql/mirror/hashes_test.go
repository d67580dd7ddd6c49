package mirror

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

// commit adds files of one row to a Delta table, which need not be there.
func (r *raced) commit(version int, paths ...string) (name string) {
	var text strings.Builder
	text.WriteString(`{"protocol": {"minReaderVersion": 1}} {"metaData": {"id": "t", "format": {"provider": "parquet"},
		"schemaString": "{\"type\": \"struct\", \"fields\": [{\"name\": \"N\", \"type\": \"long\"}]}"}}`)
	for _, path := range paths {
		fmt.Fprintf(&text, `{"add": {"path": %q, "size": 1, "stats": "{\"numRecords\": 1, \"minValues\": {\"N\": 1}, \"maxValues\": {\"N\": 2}}"}}`, path)
	}
	name = fmt.Sprintf("_delta_log/%020d.json", version)
	testkit.Check(os.MkdirAll(filepath.Dir(r.URI(name)), 0o750))
	r.save(name, text.String())
	return name
}

func newFollower(t *testing.T) (*pass, *raced) {
	p, folder := newPass(t)
	p.view.format = upgrade.Format8
	return p, folder
}

// follow makes a pass that knows nothing of the last.
func (p *pass) follow(t *testing.T, rows int64) {
	t.Helper()
	p.followed = nil
	p.want(t, rows)
}

func TestALogThatLeavesItsFolderIsBehindUntilThatIsAllowed(t *testing.T) {
	p, folder := newFollower(t)
	folder.commit(0, "a")
	p.follow(t, 1)
	p.mark.Vetted, p.followed = true, nil
	folder.commit(1, "/elsewhere/b")
	elsewhere := []source.Folder{testkit.Must(source.At("/elsewhere"))}
	p.cfg.Allowed = map[string][]source.Folder{"another": elsewhere}
	p.wantTrouble(t, synced.Behind, "--allow-folder t=FOLDER")
	p.cfg.Allowed["t"] = elsewhere
	p.follow(t, 2)
}

func TestFormerHashesStayUntilTheUpgradeIsFinishedAndThenGoInBatches(t *testing.T) {
	p, folder := newFollower(t)
	paths := make([]string, mostRenamed+1)
	for i := range paths {
		paths[i] = part(i)
	}
	folder.commit(0, paths...)
	for _, step := range []struct{ format, former uint64 }{{upgrade.Format7, mostRenamed + 1}, {upgrade.Format8, 1}, {upgrade.Format8, 0}} {
		p.view.format = step.format
		p.follow(t, mostRenamed+1)
		var former uint64
		finder := new(lake.Finder)
		for name, line := range p.segments {
			if strings.HasPrefix(line.Content, "lake1:") {
				former++
			}
			testkit.Must(finder.Find(t.Context(), line.URI, name, line.Content))
		}
		if former != step.former {
			t.Errorf("in format %d, %d segments have former hashes, and %d should", step.format, former, step.former)
		}
	}
}

func TestAFileKeepsItsRangeWhenTheLogForgetsItsStatistics(t *testing.T) {
	p, folder := newFollower(t)
	p.bounds.Time = "N"
	name := folder.commit(0, "a")
	p.follow(t, 1)
	folder.save(name, strings.ReplaceAll(string(testkit.Must(os.ReadFile(folder.URI(name)))), "Values", "Forgotten"))
	if p.follow(t, 1); p.segments["a"].Start == nil {
		t.Error("it has lost its range")
	}
}
