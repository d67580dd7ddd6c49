package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// trails reads routers' trails: see package trail. One that cannot be read counts as empty, and is
// noted, since its router's placement is whole all the same and another trail may do.
type trails struct {
	client *http.Client
	unread map[string]error // By URL. They are not asked again, since a disk that hangs takes [silenceLimit] each time.
}

// explain adds to a refusal that a trail was not read, if one was not.
func (t trails) explain(refusal error) error {
	if refusal == nil || len(t.unread) == 0 {
		return refusal
	}
	url := slices.Min(slices.Collect(maps.Keys(t.unread)))
	return fmt.Errorf("%w. Another try may do better, since the router at %s did not hand over its trail: %w", refusal, url, t.unread[url])
}

// read visits one part of a trail, and reports whether it came to the end.
func (t trails) read(ctx context.Context, router nodeStatus, path string, visit func(feedwire.Step)) (whole bool) {
	if t.unread[router.URL] != nil {
		return false
	}
	if err := eachStep(ctx, t.client, router, path, visit); err != nil {
		t.unread[router.URL] = err
		return false
	}
	return true
}

// eachStep visits one part of a trail. A router with no folder, or of an earlier release, has none.
func eachStep(ctx context.Context, c *http.Client, router nodeStatus, path string, visit func(feedwire.Step)) error {
	body, err := get(ctx, c, router.URL+path, router.Identity)
	if refusedWith(err, http.StatusNotFound) {
		return nil
	}
	if err == nil {
		defer body.Close()
	}
	for in := bufio.NewReader(body); err == nil; {
		var step feedwire.Step
		if step, err = feedwire.ReadStep(in); err == nil {
			visit(step)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

// digests are those of the placements that one history has passed through, by version. Any may be missing.
type digests map[uint64]uint64

// digests returns those of the router's history, up to a version.
func (t trails) digests(ctx context.Context, router nodeStatus, through uint64) digests {
	d := digests{}
	whole := t.read(ctx, router, feedwire.DigestsPath, func(step feedwire.Step) {
		if step.Version <= through {
			d[step.Version] = step.Digest
		}
	})
	if !whole {
		clear(d)
	}
	return d
}

// join adds another router's, as far as that one is shown to be of the same history. It returns how far that is, or 0.
func (d digests) join(other digests) (met uint64) {
	for version, digest := range other {
		if own, passed := d[version]; passed && own == digest {
			met = max(met, version)
		}
	}
	for version, digest := range other {
		if _, passed := d[version]; !passed && version < met {
			d[version] = digest
		}
	}
	return met
}

// latest returns at most n of them.
func (d digests) latest(n int) digests {
	versions, kept := slices.Sorted(maps.Keys(d)), digests{}
	for _, version := range versions[max(len(versions)-n, 0):] {
		kept[version] = d[version]
	}
	return kept
}

// origins returns the steps of the router's history that have origins or sums.
func (t trails) origins(ctx context.Context, router nodeStatus) (steps []feedwire.Step) {
	whole := t.read(ctx, router, feedwire.OriginsPath, func(step feedwire.Step) {
		steps = append(steps, step)
	})
	if !whole {
		return nil
	}
	return steps
}
