// Package witness asks other nodes which servers they reach, when the sequencer hears some no more.
//
//	sequencer ─▶ each member ─▶ a few of its routers ─▶ GET /v1/status of each server
//	              └ its own links
//
// Nothing is sent while every server is heard, and no query takes part.
package witness

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/placement"
)

const (
	// Path is where a router takes the question. A member takes it under its peers' prefix.
	Path = "/witness"
	// ProbeTimeout is how long a router waits for a server.
	ProbeTimeout = time.Second
	// Hop is how much longer each node waits than the one that it asks.
	Hop = 400 * time.Millisecond

	maxBody = 16 << 20
)

// Servers is the body of both the question and the answer.
type Servers struct {
	IDs []placement.ServerID `json:"servers"`
}

// Body returns s as a request's body.
func (s Servers) Body() io.Reader {
	body, _ := json.Marshal(s) // Numbers always encode.
	return bytes.NewReader(body)
}

// Handler answers with what reached returns of the servers in question.
func Handler(reached func(context.Context, []placement.ServerID) []placement.ServerID) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var question Servers
		if httpx.Decode(w, r, maxBody, &question) {
			slices.Sort(question.IDs)
			httpx.JSON(w, http.StatusOK, Servers{reached(r.Context(), slices.Compact(question.IDs))})
		}
	})
}

// ForStore admits only what [AskRouter] sends for this store. Addresses get reused, and ids mean nothing across stores.
func ForStore(identity string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked := r.URL.Query().Get("identity"); asked != identity {
			httpx.Error(w, http.StatusMisdirectedRequest, fmt.Errorf("this is a router of store %q, not %q", identity, asked))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// AskRouter returns those of the servers that a router says it reaches. One that gives no answer reaches none.
func AskRouter(ctx context.Context, hc *http.Client, router, identity string, ids []placement.ServerID) []placement.ServerID {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout+Hop)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, router+Path+"?identity="+url.QueryEscape(identity), Servers{ids}.Body())
	if err != nil {
		return nil
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := hc.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	var answer Servers
	if reply.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(reply.Body, maxBody)).Decode(&answer) != nil {
		return nil
	}
	return answer.IDs
}

// Gather asks all the witnesses at once, and returns each server that any of them gave.
func Gather[W any](witnesses []W, ask func(W) []placement.ServerID) []placement.ServerID {
	answers := make([][]placement.ServerID, len(witnesses))
	var asking sync.WaitGroup
	for i, w := range witnesses {
		asking.Go(func() { answers[i] = ask(w) })
	}
	asking.Wait()
	all := slices.Concat(answers...)
	slices.Sort(all)
	return slices.Compact(all)
}
