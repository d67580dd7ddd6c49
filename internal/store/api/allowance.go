package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/pick"
	"github.com/tidemark/tidemark/placement"
)

// A new leader first commits the changes that waited for it, before a balancer can tell it anything. Their hot
// segments need extra replicas most when a zone has gone with the old leader. So every member has the balancer's last word.
const allowancePath = "/allowance"

// allowance is what the sequencing member passes on.
type allowance struct {
	Status     client.BalancerStatus `json:"status"`
	PassedOver []placement.ServerID  `json:"passed_over"`
}

// allow takes a balancer's word, and passes it on without waiting: a member may be silent, and the next second's will do.
func (a *API) allow(ctx context.Context, status client.BalancerStatus) {
	status.Copying, status.Problems = nil, nil
	given := allowance{status, pick.PassedOver(a.Roster.Fills())}
	a.Roster.Extras.Grant(given.Status, given.PassedOver)
	body, _ := json.Marshal(given) // It always encodes.
	for _, member := range a.Peers.Others() {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), heatTimeout)
			defer cancel()
			_ = a.Peers.Call(ctx, member, http.MethodPost, allowancePath, bytes.NewReader(body), new(struct{}))
		}()
	}
}

func (a *API) relayedAllowance(c call) error {
	var given allowance
	if err := json.NewDecoder(http.MaxBytesReader(c.ResponseWriter, c.Body, 2*maxBalancerStatus)).Decode(&given); err != nil {
		return refusal.New(refusal.Malformed, "not an allowance: %v", err)
	}
	a.Roster.Extras.Grant(given.Status, given.PassedOver)
	return c.reply(struct{}{})
}
