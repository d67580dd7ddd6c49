package feed

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// Neighbours asks a member for the URLs of a few other followers of the same Kind and Tables.
//
// Internal use only.
func (f *Feed) Neighbours(ctx context.Context) (urls []string, err error) {
	sound := slices.DeleteFunc(f.Stats().Members, func(m MemberStats) bool { return m.Trouble != "" })
	if len(sound) == 0 {
		return nil, errors.New("no member is in reach")
	}
	query := url.Values{feedwire.NameParam: {f.cfg.Name}}.Encode()
	resp, err := f.get(ctx, f.cfg.HTTPClient, sound[rand.N(len(sound))].URL+feedwire.NeighboursPath+"?"+query, http.Header{}, http.StatusOK)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	err = json.NewDecoder(resp.Body).Decode(&urls)
	return urls, err
}
