package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// CheckMember fails unless base, which is one of the URLs, leads to a member of the store that they stand for.
// It is for a caller that goes on to send that member requests of its own.
func (s *Store) CheckMember(ctx context.Context, base string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(base, "/")+"/v1/status", nil)
	if err != nil {
		return err
	}
	identity, err := s.identify(req)
	if err != nil || identity == "" {
		return err
	}
	status, err := decodeReply[Status](do(s.HTTP, req))
	if err == nil && status.Identity != identity {
		err = fmt.Errorf("%s leads to store %q, not %q", base, status.Identity, identity)
	}
	return err
}
