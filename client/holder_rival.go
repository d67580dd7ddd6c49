package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// nameTaken matches the words in which every release's members refuse a second process under one name.
var nameTaken = regexp.MustCompile(`is already running, at ([^"\s]+)`)

// rival returns the address of the process for whose sake a member has refused this one, if any.
// After [Holder.Lost], a member may for a moment take this process for its own rival.
func (h *Holder) rival() string {
	if errors.Is(h.problem, holdings.ErrRefused) {
		if match := nameTaken.FindStringSubmatch(h.problem.Error()); match != nil && match[1] != h.cfg.Address {
			return match[1]
		}
	}
	return ""
}

// yieldToRival repeats a member's refusal for as long as its cause stands. A member knows only its
// own links, so after its restart, or while the rival is suspended, it would take the first to come.
// Only a server that has never been up yields, and only to one that has, so two never both wait.
func (h *Holder) yieldToRival(ctx context.Context, store string) error {
	h.mu.Lock()
	rival, refusal := h.rival(), h.problem
	h.mu.Unlock()
	u, err := url.Parse(store)
	if rival == "" || closed(h.ready) || err != nil {
		return nil //nolint:nilerr // The dial reports a bad URL.
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	status, _ := decodeReply[struct { // One that does not answer is not running.
		Name, Identity string
		HolderStats
	}](send(ctx, h.cfg.HTTP, http.MethodGet, u.Scheme+"://"+rival, "/v1/status", nil))
	if status.Name == h.cfg.Name && status.Identity == h.cfg.Identity && (status.Registered || status.Ready) {
		return refusal
	}
	return nil
}
