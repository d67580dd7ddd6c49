package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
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

// eachHolding also returns the server's summary. An earlier release has none.
func eachHolding(ctx context.Context, c *http.Client, identity, url string, visit func(client.Holding)) (summary holdings.Summary, _ error) {
	body, err := get(ctx, c, url+client.HoldingsPath, identity)
	if err != nil {
		return summary, err
	}
	defer body.Close()
	if text := body.header.Get(holdings.SummaryHeader); text != "" {
		if err := json.Unmarshal([]byte(text), &summary); err != nil {
			return summary, err
		}
	}
	for lines := json.NewDecoder(body); ; {
		var h client.Holding
		if err := lines.Decode(&h); errors.Is(err, io.EOF) {
			return summary, nil
		} else if err != nil {
			return summary, err
		}
		visit(h)
	}
}

// askServers fills in r.Holdings, and tells origins what servers hold. It takes r.Issued as far as that is
// known, and returns the highest segment id and version that they have seen.
func (r *Report) askServers(ctx context.Context, network *netx.Network, identity string, s *placement.Snapshot, urls []string, origins *originFinder) (highestID, version uint64) {
	c := network.HTTPClient(netx.Servers)
	defer c.CloseIdleConnections()
	t := newTally(s)
	// A server that refuses is only named. Its address need not speak HTTP, it keeps what it holds, and the store asks it again.
	r.ServersAsked, _ = r.askAll(ctx, c, identity, urls, getStatus, func(server nodeStatus) error {
		summary, err := eachHolding(ctx, c, identity, server.URL, func(h client.Holding) {
			online, offline := listing(s, server.Name, h)
			origins.note(h, online)
			t.note(server.Name, h, online, offline)
		})
		if err == nil {
			t.noteAnswered(server.Name, summary)
		}
		return err
	})
	for server := range s.Servers() {
		if url := addressOf(network, server); url != "" && !t.answered[server.Name] && r.Unasked[url] == "" {
			r.Unasked[url] = fmt.Sprintf("another server has the address of %q", server.Name)
		}
	}
	r.Holdings = t.holdings(r.Issued)
	return t.highest, t.version
}
