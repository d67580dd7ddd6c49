package api

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/placement"
)

// maxRewinds bounds the requests that are undoing entries at one time. Each
// takes memory in proportion to what has changed since its version.
const maxRewinds = 2

// earlier returns the version that the request names, or else the true head, as far as the wanted segments go.
func (a *API) earlier(c call, wanted func(history.Ref) bool) (*history.Earlier, error) {
	entries, head, err := a.after(c, "version")
	if err != nil {
		return nil, err
	}
	return a.rewind(c, head, entries, wanted)
}

// after returns a head, and its entries since the version that a parameter names. Without one, it is the true head.
func (a *API) after(c call, parameter string) ([]logentry.Entry, *placement.Snapshot, error) {
	version, err := c.version(parameter)
	if err != nil {
		return nil, nil, err
	}
	// A committed version is the same everywhere, so it needs no quorum.
	if version == nil || *version > a.History.Extent().Head || a.Keeper.Err() != nil {
		if err := a.sync(c.Context(), syncTimeout); err != nil {
			return nil, nil, err
		}
	}
	if _, head := a.History.Head(); version == nil || *version == head.Version() {
		return nil, head, nil
	}
	return a.since(*version)
}

func (a *API) rewind(c call, head *placement.Snapshot, entries []logentry.Entry, wanted func(history.Ref) bool) (*history.Earlier, error) {
	work := func() (*history.Earlier, error) { return history.Rewind(c.Context(), head, entries, wanted, a.Dir) }
	if len(entries) == 0 {
		return work()
	}
	return rewinding(a, c, work)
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

func (a *API) servers(c call) error {
	at, err := a.earlier(c, func(history.Ref) bool { return false })
	if err != nil {
		return err
	}
	defer at.Close()
	return c.stream(at.Snapshot.Version(), func(out *stream) error {
		for s := range at.Servers() {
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
