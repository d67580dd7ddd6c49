package client

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// HoldingsPath is where a data server mounts [Holder.Handler], with and
// without a trailing slash.
const HoldingsPath = "/v1/holdings"

// listingsAtOnce bounds the memory of listings, each of which has a copy of every id. Others wait.
const listingsAtOnce = 8

// HoldingState says why a server holds a replica.
type HoldingState string

// The states of a [Holding].
const (
	Kept     HoldingState = "kept"     // The store wants it.
	Released HoldingState = "released" // It is to be unloaded after its grace period.
	Orphan   HoldingState = "orphan"   // A restored store does not list it. It stays until an operator decides.
)

// Holding is one line of a server's own account of what it holds.
type Holding struct {
	ID uint64 `json:"id"`
	Segment
	State HoldingState `json:"state"`
	// Digest is what the storage's [Digester] says of the data.
	Digest string `json:"digest,omitempty"`
	// Committed is set if the server knows that a version has listed the replica. After a restart it may not know.
	Committed bool `json:"committed,omitempty"`
	// InDoubt is set for a released replica that is kept for a day: an earlier term ordered it, and the server never heard how that ended.
	InDoubt bool `json:"in_doubt,omitempty"`
}

// Handler serves the server's own account, which needs no store:
//
//	GET    /v1/holdings          one Holding a line, in order of id
//	DELETE /v1/holdings/orphans  releases the orphans
func (h *Holder) Handler() http.Handler {
	mux := http.NewServeMux()
	listings := make(chan struct{}, listingsAtOnce)
	mux.HandleFunc("GET "+HoldingsPath, func(w http.ResponseWriter, r *http.Request) {
		select {
		case listings <- struct{}{}:
			defer func() { <-listings }()
			h.serveHoldings(w)
		case <-r.Context().Done():
		}
	})
	mux.HandleFunc("DELETE "+HoldingsPath+"/orphans", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(releasedOrphans{h.ReleaseOrphans()})
	})
	return mux
}

type releasedOrphans struct {
	Released int `json:"released"`
}

// ReleaseOrphans gives up the replicas kept from before a restore, and returns
// their number, with any that the storage lacks for now. They are unloaded after the grace period, like any others.
// So are the replicas that are kept [Holding.InDoubt], which are not counted.
func (h *Holder) ReleaseOrphans() int {
	defer h.writeState()
	h.mu.Lock()
	defer h.mu.Unlock()
	n := len(h.ledger.orphans) + h.ledger.missingOrphans()
	h.ledger.releaseOrphans(h.graceEnd())
	h.ledger.releaseDoubted(h.graceEnd())
	h.reportDoubts()
	h.trustRecord(false)
	if n > 0 && h.session != nil {
		h.drop(h.session) // The store forgets them with the session.
	}
	return n
}

// lastSummary is never from before the epoch, whose number is its first version. A crash may have kept only that.
func (h *Holder) lastSummary() holdings.Summary {
	if epoch := h.state.Epoch; epoch != nil && *epoch > h.summary.Version {
		return holdings.Summary{Version: *epoch}
	}
	return h.summary
}

func (h *Holder) serveHoldings(w http.ResponseWriter) {
	h.mu.Lock()
	ids, suspended := slices.Collect(maps.Keys(h.ledger.held)), h.suspended
	partial := h.state.Blank || h.ledger.missingOrphans() > 0
	summary, _ := json.Marshal(h.lastSummary()) // It has only numbers.
	h.mu.Unlock()
	if suspended != nil { // The storage may have lost any of them.
		httpx.Error(w, http.StatusServiceUnavailable, fmt.Errorf("what this server holds is not known: %w", suspended))
		return
	}
	slices.Sort(ids)
	w.Header().Set("Content-Type", "application/jsonl")
	w.Header().Set(holdings.ServerHeader, holdings.ServerTag(h.cfg.Identity, h.cfg.Name))
	w.Header().Set(holdings.SummaryHeader, string(summary))
	if partial {
		w.Header().Set(holdings.PartialHeader, "true")
	}
	out := bufio.NewWriter(w)
	lines := json.NewEncoder(out)
	for _, id := range ids {
		h.mu.Lock()
		state, committed, inDoubt := h.ledger.state(id), h.ledger.held[id], h.ledger.inDoubt(id)
		h.mu.Unlock()
		r, ok := h.cfg.Storage.Lookup(id)
		if ok && state != "" && lines.Encode(Holding{id, r.Segment(), state, h.digestOf(r), committed, inDoubt}) != nil {
			return
		}
	}
	_ = out.Flush() // Fails only when the client has gone.
}

// ListHoldings asks the data server at url what it holds. A nil hc is
// http.DefaultClient.
func ListHoldings(ctx context.Context, hc *http.Client, url string) (*Stream[Holding], error) {
	resp, err := send(ctx, hc, http.MethodGet, url, HoldingsPath, nil)
	if err != nil {
		return nil, err
	}
	return &Stream[Holding]{ReadCloser: resp.Body}, nil
}

// ReleaseOrphans calls [Holder.ReleaseOrphans] on the data server at url.
func ReleaseOrphans(ctx context.Context, hc *http.Client, url string) (int, error) {
	reply, err := decodeReply[releasedOrphans](send(ctx, hc, http.MethodDelete, url, HoldingsPath+"/orphans", nil))
	return reply.Released, err
}
