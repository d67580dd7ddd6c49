package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// addresses lists the servers that have registered.
func addresses(network *netx.Network, s *placement.Snapshot) (urls []string) {
	for server := range s.Servers() {
		if url := addressOf(network, server); url != "" {
			urls = append(urls, url)
		}
	}
	return urls
}

// addressOf is empty for an external server, whose address is only a writer's word, and is not dialled.
func addressOf(network *netx.Network, server placement.Server) string {
	switch {
	case server.External || server.Address == "":
		return ""
	case strings.Contains(server.Address, "://"):
		return strings.TrimSuffix(server.Address, "/")
	}
	return network.URL(server.Address)
}

// eachHolding returns the latest version that the server has heard to list one of its loads, or the highest number if it does not say.
func eachHolding(ctx context.Context, c *http.Client, identity, url string, visit func(client.Holding)) (seen uint64, _ error) {
	body, err := get(ctx, c, url+client.HoldingsPath, identity)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	if seen, err = strconv.ParseUint(body.header.Get(holdings.SeenHeader), 10, 64); err != nil {
		seen = math.MaxUint64
	}
	for lines := json.NewDecoder(body); ; {
		var h client.Holding
		if err := lines.Decode(&h); errors.Is(err, io.EOF) {
			return seen, nil
		} else if err != nil {
			return 0, err
		}
		visit(h)
	}
}

// askServers fills in r.Holdings, and tells origins what servers hold. It
// returns the highest segment id seen. served is the highest version that a router has served, or 0.
func (r *Report) askServers(ctx context.Context, network *netx.Network, identity string, s *placement.Snapshot, served uint64, urls []string, origins *originFinder) (highest uint64) {
	c := network.HTTPClient(netx.Servers)
	defer c.CloseIdleConnections()
	t := newTally(s)
	// A server that refuses is only named. Its address need not speak HTTP, it keeps what it holds, and the store asks it again.
	r.ServersAsked, _ = r.askAll(ctx, c, identity, urls, getStatus, func(server nodeStatus) error {
		seen, err := eachHolding(ctx, c, identity, server.URL, func(h client.Holding) {
			online, offline := listing(s, server.Name, h)
			origins.note(h, online)
			t.note(server.Name, h, online, offline)
		})
		if err == nil {
			t.noteAnswered(server.Name, seen)
		}
		return err
	})
	for server := range s.Servers() {
		if url := addressOf(network, server); url != "" && !t.answered[server.Name] && r.Unasked[url] == "" {
			r.Unasked[url] = fmt.Sprintf("another server has the address of %q", server.Name)
		}
	}
	r.Holdings = t.holdings()
	// Servers load a segment before its change commits. So it looks lost only if a later version may have been made.
	if served > 0 && max(served, t.seen) <= s.Version() {
		r.Orphans, r.Doubtful = nil, append(r.Doubtful, r.Orphans...)
	}
	return t.highest
}
