package mirror

// A bucket's server can answer a listing with too few keys, and no error: SeaweedFS does as it stops.
// So a pass takes nothing away on a listing's word alone.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// openingAtOnce bounds the requests of one table's pass for names that should be gone.
const openingAtOnce = 16

// checkUnlisted asks for each of the table's files that the listing lacks, and for its manifest.
func (p *pass) checkUnlisted(ctx context.Context) error {
	if p.listing.identity != "" || p.list.word == byWriter { // A disk fails aloud, and a manifest says for itself what has gone.
		return nil
	}
	askers, asking := errgroup.WithContext(ctx)
	askers.SetLimit(openingAtOnce)
	ask := func(name string) {
		if _, listed := p.listing.find(source.Entry{Name: name}); !listed && asking.Err() == nil {
			askers.Go(func() error { return checkGone(asking, p.folder.URI(name)) })
		}
	}
	if p.mark.Edition != "" {
		ask(manifestName)
	}
	for name := range p.segments {
		ask(name)
	}
	return errors.Join(askers.Wait(), ctx.Err())
}

// checkGone requires a second word that a file which a listing lacks is not there.
func checkGone(ctx context.Context, uri string) error {
	opened, err := source.Open(ctx, uri)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission): // S3 says the latter to a user who may list only some prefixes.
		return nil
	case err != nil:
		return fmt.Errorf("nothing is dropped, since a listing lacks %q, and a request for that failed: %w", uri, err)
	}
	_ = opened.Bytes.Close() // Nothing was read.
	return fmt.Errorf("%w, or a listing was not whole: it lacks %q, which is there", errChanging, uri)
}
