package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/top"
	"github.com/tidemark/tidemark/plan"
)

// Servers report their heat to the sequencing member alone. The others ask it at these paths.
const (
	heatPath     = "/heat"
	topPath      = "/top"
	balancerPath = "/balancer"
)

const (
	// heatTimeout is short, as late heat is of no use.
	heatTimeout       = 2 * time.Second
	maxBalancerStatus = 256 << 10
)

// atSequencer serves a call with here if this member sequences, and otherwise with there.
func (a *API) atSequencer(c call, here handler, there func(ctx context.Context, sequencer string) error) error {
	reign := a.Peers.Reign()
	if reign.Self {
		return here(c)
	}
	if reign.Leader == "" {
		return refusal.New(refusal.Unavailable, "no member sequences just now, so none gathers servers' reports")
	}
	ctx, cancel := context.WithTimeout(c.Context(), heatTimeout)
	defer cancel()
	if err := there(ctx, reign.Leader); err != nil {
		return fmt.Errorf("asking the sequencing member: %w", err)
	}
	return nil
}

func (a *API) heat(c call) error {
	return a.atSequencer(c, a.heatHere, func(ctx context.Context, sequencer string) error {
		return a.Peers.Stream(ctx, sequencer, heatPath+"?"+c.query.Encode(), func(r io.Reader) error {
			startHeat(c)
			if _, err := io.Copy(c.ResponseWriter, r); err != nil {
				panic(http.ErrAbortHandler) // The reply has begun, so only a cut can say that it failed.
			}
			return nil
		})
	})
}

func (a *API) heatHere(c call) error {
	var after int64
	if c.query.Has("after") {
		var err error
		if after, err = strconv.ParseInt(c.query.Get("after"), 10, 64); err != nil {
			return refusal.New(refusal.Malformed, "parameter after: %.100q is not a whole number", c.query.Get("after"))
		}
	}
	read := a.Roster.Heat.After
	if c.query.Get("open") == "true" {
		read = a.Roster.Heat.Latest
	}
	startHeat(c)
	for _, second := range read(time.Now(), after) {
		_, _ = c.ResponseWriter.Write(second) // A client that has gone needs no answer.
	}
	return nil
}

func startHeat(c call) { c.ResponseWriter.Header().Set("Content-Type", "application/octet-stream") }

func (a *API) top(c call) error {
	return a.atSequencer(c, a.topHere, func(ctx context.Context, sequencer string) error {
		var reply json.RawMessage
		if err := a.Peers.Call(ctx, sequencer, http.MethodGet, topPath+"?"+c.query.Encode(), nil, &reply); err != nil {
			return err
		}
		return c.reply(reply)
	})
}

func (a *API) topHere(c call) error {
	only := top.Scope{Server: c.query.Get("server")}
	if name := c.query.Get("table"); name != "" {
		only.Tables = []string{name}
		if _, head := a.History.Head(); head != nil && head.Table(name) != nil { // Servers know a hybrid table by its halves.
			settings := head.Table(name).Settings()
			only.Tables = append(only.Tables, settings[plan.SettingHistoryTable], settings[plan.SettingLiveTable])
		}
	}
	sums, err := a.board.Read(time.Now(), &a.Roster.Heat, only)
	if err != nil {
		return err
	}
	return c.reply(sums)
}

// readBalancer lets fields that it does not know pass, as they are a later balancer's.
func readBalancer(c call) (status client.BalancerStatus, err error) {
	body := http.MaxBytesReader(c.ResponseWriter, c.Body, maxBalancerStatus)
	if err := json.NewDecoder(body).Decode(&status); err != nil {
		return status, refusal.New(refusal.Malformed, "not a balancer's status of at most %d bytes: %v", maxBalancerStatus, err)
	}
	if max(len(status.Copying), len(status.Problems)) > client.MaxBalancerLines {
		return status, refusal.New(refusal.Malformed, "a list is over the limit of %d items", client.MaxBalancerLines)
	}
	return status, nil
}

func (a *API) balancer(c call) error {
	status, err := readBalancer(c)
	if err != nil {
		return err
	}
	status.Writer = c.from.Writer
	post := func(c call) error { return a.postBalancer(c, status) }
	return a.atSequencer(c, post, func(ctx context.Context, sequencer string) error {
		body, _ := json.Marshal(status) // It always encodes.
		if err := a.Peers.Call(ctx, sequencer, http.MethodPost, balancerPath, bytes.NewReader(body), new(struct{})); err != nil {
			return err
		}
		return c.reply(struct{}{})
	})
}

func (a *API) forwardedBalancer(c call) error {
	status, err := readBalancer(c)
	if err != nil {
		return err
	}
	return a.postBalancer(c, status)
}

func (a *API) postBalancer(c call, status client.BalancerStatus) error {
	a.allow(c.Context(), status)
	status.Relieved = nil
	a.board.Post(time.Now(), status)
	return c.reply(struct{}{})
}
