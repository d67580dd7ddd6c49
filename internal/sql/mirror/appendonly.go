package mirror

// An append-only table takes each file as it comes. If one then goes, an earlier one may have been a merge of it, so rows may count twice.

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/synced"
)

// onlyGains reports whether this run's flags, or a watcher's, declare the table append-only.
func (p *pass) onlyGains() bool { return p.cfg.AppendOnly.Has(p.name) || p.mark.AppendOnly }

// checkOnlyAppended finds a broken promise. A file of the same size that could not be read does not show one: its server may have failed.
func (p *pass) checkOnlyAppended(failures failures) error {
	undecided := map[string]bool{}
	for _, f := range failures {
		size := p.segments[f.Name].Bytes
		undecided[f.Name] = size == 0 || size == f.Size
	}
	name, found := p.firstRemoved(undecided)
	if !found {
		return nil
	}
	return troubleError{State: synced.Broken, Why: fmt.Sprintf("it is declared append-only, and %q has gone or changed; run `tidemark-sql sync` once its job has ended", p.folder.URI(name))}
}

// firstRemoved names a segment whose file is gone or has other bytes.
func (p *pass) firstRemoved(except map[string]bool) (first string, found bool) {
	for name := range p.segments {
		if !except[name] && p.removes(name) && (!found || name < first) {
			first, found = name, true
		}
	}
	return first, found
}

// writingGrace is how long a new file may be unreadable before its table counts as behind.
const writingGrace = 2 * time.Second

// passOver lets the other files go ahead of new ones that cannot be read yet, since a steady writer always has one open.
// It returns the failures that are left.
func (p *pass) passOver(all failures) failures {
	before, now := p.unreadable, time.Now()
	p.unreadable = map[string]time.Time{}
	return slices.DeleteFunc(all, func(f failure) bool {
		if _, had := p.segments[f.Name]; had {
			return false
		}
		since, seen := before[f.Name]
		if !seen {
			since = now
		}
		if p.unreadable[f.Name] = since; now.Sub(since) >= writingGrace && p.left.State == "" {
			p.left = synced.Trouble{State: synced.Behind, Since: since.UnixMilli(), Why: f.err.Error()}
		}
		return true
	})
}
