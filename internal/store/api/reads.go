package api

import (
	"fmt"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

// maxRewinds bounds the requests that are undoing entries at one time. Each
// takes memory in proportion to what has changed since its version.
const maxRewinds = 2

// snapshot returns the version that a parameter names, or else the true head.
func (a *API) snapshot(c call, parameter string) (*placement.Snapshot, error) {
	version, err := c.version(parameter)
	if err != nil {
		return nil, err
	}
	// A committed version is the same everywhere, so it needs no quorum.
	if version == nil || *version > a.History.Extent().Head || a.Keeper.Err() != nil {
		if err := a.sync(c.Context(), syncTimeout); err != nil {
			return nil, err
		}
	}
	if _, head := a.History.Head(); version == nil || *version == head.Version() {
		return head, nil
	}
	entries, head, err := a.since(*version)
	if err != nil {
		return nil, err
	}
	return rewinding(a, c, func() (*placement.Snapshot, error) { return history.Rewind(head, entries) })
}

func rewinding[T any](a *API, c call, work func() (T, error)) (none T, err error) {
	if err := a.rewinds.Acquire(c.Context(), 1); err != nil {
		return none, err
	}
	defer a.rewinds.Release(1)
	return work()
}

func (a *API) since(version uint64) ([]logentry.Entry, *placement.Snapshot, error) {
	entries, head, err := a.History.Since(version)
	if err != nil {
		kept := a.History.Extent()
		err = fmt.Errorf("version %d: %w; it has versions %d to %d", version, err, kept.Oldest, kept.Head)
	}
	return entries, head, err
}

func (a *API) placement(c call) error {
	snapshot, err := a.snapshot(c, "version")
	if err != nil {
		return err
	}
	only, name := c.query.Get("table"), lines.NamesIn(snapshot)
	if c.query.Has("table") && snapshot.Table(only) == nil {
		return refusal.New(refusal.NotFound, "unknown table %q", only)
	}
	exports := c.Request.Header.Get("Prefer") == client.PreferExport
	if exports {
		a.History.NoteExport(snapshot.Version())
	}
	identity := a.Status().Identity
	return c.stream(snapshot.Version(), func(out *stream) error {
		for t := range snapshot.Tables() {
			if only != "" && t.Name() != only {
				continue
			}
			fields := lines.ExportFields(ops.ReadingSettings(t.Settings()), snapshot.Version(), identity)
			left := t.Len()
			for s := range t.All() {
				if exports {
					lines.WriteExported(&out.Writer, t.Name(), s, name, fields)
				} else {
					lines.WriteSegment(&out.Writer, t.Name(), &s, name)
				}
				if left--; left > 0 {
					lines.MarkMoreFollow(&out.Writer)
				}
				if err := out.endLine(); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (a *API) servers(c call) error {
	snapshot, err := a.snapshot(c, "version")
	if err != nil {
		return err
	}
	return c.stream(snapshot.Version(), func(out *stream) error {
		for s := range snapshot.Servers() {
			if err := out.value(lines.Server(s)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *API) log(c call) error {
	after, err := c.requiredVersion("after")
	if err != nil {
		return err
	}
	if err := a.sync(c.Context(), syncTimeout); err != nil {
		return err
	}
	entries, head, err := a.since(after)
	if err != nil {
		return err
	}
	name := lines.LogNames(head, entries)
	return c.stream(head.Version(), func(out *stream) error {
		for _, e := range entries {
			step, err := history.Scan(e)
			if err == nil {
				err = lines.WriteLog(&out.Writer, step, name, out.spill)
			}
			if err == nil {
				err = out.endLine()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
