package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
)

// pinNamed waits for the version that a statement names, and for its lease. A refusal comes with the current view.
func (g *Gateway) pinNamed(ctx context.Context, current *feed.View, s Statement) (*feed.View, error) {
	version := s.Version
	if version < s.MinVersion {
		return current, &Refusal{Reason: Rejected, Message: fmt.Sprintf("version %d is below min_version %d", version, s.MinVersion)}
	}
	view, err := g.router.Feed().WaitListing(ctx, version)
	reason := NoLease
	switch {
	case err == nil:
		return view, nil
	case errors.Is(err, feed.ErrAhead):
		reason = Behind
	case errors.Is(err, feed.ErrGone):
		reason = VersionGone
	}
	return current, &Refusal{Reason: reason, Message: err.Error()}
}

// namedVersion is a request's "version".
type namedVersion uint64

func (v *namedVersion) UnmarshalJSON(text []byte) error {
	switch {
	case string(text) == "null":
	case string(text) == `"current"`:
		*v = namedVersion(client.CurrentVersion)
	case json.Unmarshal(text, (*uint64)(v)) != nil || *v == 0 || *v > math.MaxInt64:
		return errors.New(`version must be an earlier answer's, or "current"`)
	}
	return nil
}
