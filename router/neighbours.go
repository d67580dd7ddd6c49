package router

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/readiness"
)

const (
	// wordPath takes a neighbour's word, and answers with this router's. So a link that works one way is enough.
	wordPath = "/neighbour"
	// segmentsHeader has a word's Segments, as JSON.
	segmentsHeader = "Tidemark-Segments"
	wordTimeout    = 2 * time.Second
	mostWordBytes  = 1 << 20
	// neighbourLasts is how long a router is still called once members no longer name it. They name none that has lost
	// them, which may need to be called most of all. So one that says that it has is kept too.
	neighbourLasts = time.Minute
)

// relist is quick at first, since routers often start together.
var relist = backoff.Policy{First: 250 * time.Millisecond, Longest: 10 * time.Second}

// neighbours are the routers that this one compares itself with. It keeps them through an outage of the store.
type neighbours struct {
	// client keeps its connections in use, for a fault under which no new one can be opened.
	client   *http.Client
	urls     atomic.Pointer[[]string]
	wantedAt sync.Map // by URL: when it was last named, or said that it was cut off
	calling  sync.Map // of the URLs that have yet to answer
}

// named takes a member's list.
func (n *neighbours) named(urls []string) {
	for _, base := range urls {
		n.wantedAt.Store(base, time.Now())
	}
	var wanted []string
	for base, at := range n.wantedAt.Range {
		if time.Since(at.(time.Time)) < neighbourLasts {
			wanted = append(wanted, base.(string))
		} else {
			n.wantedAt.Delete(base)
		}
	}
	n.urls.Store(&wanted)
}

func (r *Router) listNeighbours() {
	defer r.neighbours.client.CloseIdleConnections()
	for lists := 1; backoff.Sleep(r.running, relist.Pause(lists)); {
		ctx, cancel := context.WithTimeout(r.running, wordTimeout)
		if urls, err := r.feed.Neighbours(ctx); err == nil {
			r.neighbours.named(urls)
			lists++
		}
		cancel()
	}
}

func (r *Router) word() readiness.Word {
	s, view := r.panel.Standing(time.Now()), r.feed.View()
	return readiness.Word{
		Name: r.cfg.Name, Findings: s.Findings, Blamed: s.Blamed,
		OffDuty: view.Snapshot == nil || r.startingOrStopping() != "", CutOff: r.cutOff(),
	}
}

func (r *Router) serveWord(w http.ResponseWriter, request *http.Request) {
	var word readiness.Word
	if httpx.Decode(w, request, mostWordBytes, &word) {
		r.hear(word, request.Header)
		own := r.word()
		setSegments(w.Header(), own)
		httpx.JSON(w, http.StatusOK, own)
	}
}

func setSegments(h http.Header, word readiness.Word) {
	text, _ := json.Marshal(word.Segments) // They always encode.
	h.Set(segmentsHeader, string(text))
}

func (r *Router) hear(word readiness.Word, h http.Header) {
	_ = json.Unmarshal([]byte(h.Get(segmentsHeader)), &word.Segments) // An earlier release sends none.
	r.panel.Hear(time.Now(), word)
	// It takes two rounds to vouch for a server, so the first does not wait.
	if len(word.Unreached) > 0 && !r.checksServers.Swap(true) {
		select {
		case r.checkNow <- struct{}{}:
		default:
		}
	}
}

// tellNeighbours waits for none of them.
func (r *Router) tellNeighbours() {
	for _, base := range *r.neighbours.urls.Load() {
		if _, busy := r.neighbours.calling.LoadOrStore(base, nil); !busy {
			go func() {
				defer r.neighbours.calling.Delete(base)
				r.exchangeWords(base)
			}()
		}
	}
}

// exchangeWords ignores a failure: the neighbour's last word then runs out.
func (r *Router) exchangeWords(base string) {
	ctx, cancel := context.WithTimeout(r.running, wordTimeout)
	defer cancel()
	own := r.word()
	body, _ := json.Marshal(own) // A word always encodes.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, base+wordPath+"?identity="+url.QueryEscape(r.cfg.Identity), bytes.NewReader(body))
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", "application/json")
	setSegments(request.Header, own)
	reply, err := r.neighbours.client.Do(request)
	if err != nil {
		return
	}
	defer reply.Body.Close()
	var word readiness.Word
	body, err = io.ReadAll(io.LimitReader(reply.Body, mostWordBytes))
	if err != nil || reply.StatusCode != http.StatusOK || json.Unmarshal(body, &word) != nil {
		return
	}
	r.hear(word, reply.Header)
	if word.CutOff {
		r.neighbours.wantedAt.Store(base, time.Now())
	}
}
