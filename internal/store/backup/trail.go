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

// fetchOrigins returns the steps of the router's history that set origins, within a span of versions.
func fetchOrigins(ctx context.Context, c *http.Client, identity string, router nodeStatus, within span) (steps []feedwire.Step, _ error) {
	err := eachStep(ctx, c, identity, router, feedwire.OriginsPath, func(step feedwire.Step) {
		if within.has(step.Version) {
			steps = append(steps, step)
		}
	})
	return steps, err
}
