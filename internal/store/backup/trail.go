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
	"github.com/tidemark/tidemark/placement"
)

// This file reads routers' trails: see package trail.

// eachStep visits one part of a trail. A router with no folder, or of an earlier release, has none.
func eachStep(ctx context.Context, c *http.Client, identity string, router nodeStatus, path string, visit func(feedwire.Step)) error {
	body, err := get(ctx, c, router.URL+path, identity)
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
	return fmt.Errorf("router %q did not hand over its trail: %w. Try again. To do without it, stop that router, or give --no-roll-forward", router.Name, err)
}

// digests are those of the placements that one history has passed through, by version. Any may be missing.
type digests map[uint64]uint64

// fetchDigests returns those of the router's history, up to a version.
func fetchDigests(ctx context.Context, c *http.Client, identity string, router nodeStatus, through uint64) (digests, error) {
	d := digests{}
	return d, eachStep(ctx, c, identity, router, feedwire.DigestsPath, func(step feedwire.Step) {
		if step.Version <= through {
			d[step.Version] = step.Digest
		}
	})
}

// latest returns at most n of them.
func (d digests) latest(n int) digests {
	versions, kept := slices.Sorted(maps.Keys(d)), digests{}
	for _, version := range versions[max(len(versions)-n, 0):] {
		kept[version] = d[version]
	}
	return kept
}

// trailed is the last origins that routers saw each id given, within a span of versions.
type trailed struct {
	after, through uint64
	listed, staged map[placement.SegmentID]trailedOrigin
}

type trailedOrigin struct {
	origin
	name    string
	version uint64
}

func newTrailed(after, through uint64) *trailed {
	return &trailed{after, through, map[placement.SegmentID]trailedOrigin{}, map[placement.SegmentID]trailedOrigin{}}
}

// add takes in one more router's trail.
func (t *trailed) add(ctx context.Context, c *http.Client, identity string, router nodeStatus) error {
	return eachStep(ctx, c, identity, router, feedwire.OriginsPath, func(step feedwire.Step) {
		if step.Version <= t.after || step.Version > t.through {
			return
		}
		for _, o := range step.Origins {
			into := t.listed
			if o.Staged {
				into = t.staged
			}
			if step.Version >= into[o.ID].version {
				into[o.ID] = trailedOrigin{origin{o.Content, o.URI, o.DataDigest}, o.Name, step.Version}
			}
		}
	})
}

// find returns the last origin that s was given. One that was only staged counts if the caller takes it to have been switched in.
func (t *trailed) find(s *placement.Segment, switched bool) (_ origin, found bool) {
	last := t.listed[s.ID]
	if staged := t.staged[s.ID]; switched && staged.version > last.version {
		last = staged
	}
	return last.origin, last.name == s.Name
}

// maxTrails is how many routers' trails are joined, if the first has a gap.
const maxTrails = 8

// joined returns t with what some more routers saw. One that does not answer leaves its tables inexact.
func (t *trailed) joined(ctx context.Context, c *http.Client, identity string, routers []nodeStatus) *trailed {
	all := &trailed{t.after, t.through, maps.Clone(t.listed), maps.Clone(t.staged)}
	for _, router := range routers[:min(len(routers), maxTrails)] {
		_ = all.add(ctx, c, identity, router)
	}
	return all
}
