package command

import (
	"errors"
	"net/http"

	"github.com/spf13/cobra"
)

const tokenFlag = "token"

// addTokenFlag lets a tenant run a command about queries. [session.findAllRouters] reads it.
func addTokenFlag(cmd *cobra.Command) {
	cmd.Flags().String(tokenFlag, "", "a tenant's token, for its own statements; --routers then has the gateways' SQL URLs")
}

func (s *session) token() string {
	token, _ := s.cmd.Flags().GetString(tokenFlag) // With no such flag it is empty.
	return token
}

// askAsTenant sends the token only to URLs that the user has typed or set, and never to those that a store or a folder lists.
func (s *session) askAsTenant(token string) error {
	if s.dir != "" || len(s.routers) == 0 {
		return errors.New("with --token, give the gateways' SQL URLs as --routers, and no --dir")
	}
	s.http = &http.Client{
		Transport:     bearer{token, s.http.Transport},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return nil
}

type bearer struct {
	token string
	next  http.RoundTripper
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.RoundTrip(r)
}
