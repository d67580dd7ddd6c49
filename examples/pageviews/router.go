package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// query and answer extend Tidemark's own, so its lab can check this engine too.
type query struct {
	client.Query
	PagePrefix *string `json:"page_prefix"`
}

type answer struct {
	client.Answer
	Pages map[string]pageTotals `json:"pages,omitempty"`
}

type router struct {
	options
	feed        *feed.Feed
	coordinator *scatter.Coordinator
	http        *http.Client
}

func runRouter(ctx context.Context, o options) error {
	listener, err := listen(o.listen)
	if err != nil {
		return err
	}
	f, err := feed.New(feed.Config{
		Name: o.name, Identity: o.identity, Stores: o.stores, Dir: o.dir,
		Advertise: "http://" + listener.Addr().String(), Logger: slog.Default(),
	})
	if err != nil {
		return err
	}
	followed := make(chan error, 1)
	go func() { followed <- f.Run(ctx) }()

	r := &router{
		options: o, feed: f, coordinator: scatter.New(scatter.Feed(f), scatter.Config{}),
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/query", r.query)
	mux.HandleFunc("GET /v1/status", r.status)
	mux.Handle("/feed/", f.Handler())
	if err := serve(ctx, listener, mux, func(context.Context) {}); err != nil {
		return err
	}
	return <-followed
}

func (r *router) status(w http.ResponseWriter, _ *http.Request) {
	stats := r.feed.Stats()
	reply(w, http.StatusOK, client.Status{Name: r.name, Version: stats.Version, Ready: stats.Ready, Stale: stats.Stale, Reason: stats.Trouble})
}

func (r *router) query(w http.ResponseWriter, req *http.Request) {
	var q query
	body := json.NewDecoder(req.Body)
	body.DisallowUnknownFields()
	if err := body.Decode(&q); err != nil {
		replyError(w, http.StatusBadRequest, err)
		return
	}
	// To ignore one of these would be to answer another question.
	if q.Keys != nil || q.Payload != nil || q.Merge != nil {
		replyError(w, http.StatusBadRequest, errors.New("this engine takes no keys, payload or merge: it filters by start, end, partitions and page_prefix"))
		return
	}
	start, end := *cmp.Or(q.Start, new(int64(placement.NoStart))), *cmp.Or(q.End, new(int64(placement.NoEnd)))
	// To a plan, two zeros would mean any time.
	if start >= end {
		replyError(w, http.StatusBadRequest, fmt.Errorf("start %d is not before end %d", start, end))
		return
	}
	send := func(ctx context.Context, request scatter.Request) (result, []uint64, error) {
		// On a hybrid table the request's range is one half's. With the query's, a row that both halves have would count twice.
		return r.send(ctx, request, filter{request.Start, request.End, q.PagePrefix})
	}
	var total result
	outcome, err := scatter.Do(req.Context(), r.coordinator, scatter.Query{
		Query:        plan.Query{Table: q.Table, Start: start, End: end, Partitions: q.Partitions},
		AllowPartial: q.AllowPartial, MinVersion: q.MinVersion,
		MaxAge: time.Duration(q.MaxAgeMS) * time.Millisecond, Timeout: time.Duration(q.TimeoutMS) * time.Millisecond,
	}, send, total.merge)
	if err != nil {
		replyError(w, http.StatusBadRequest, err)
		return
	}
	status := http.StatusOK
	if outcome.Reason == scatter.UnknownTable {
		status = http.StatusNotFound
	} else if outcome.Status == scatter.Refused {
		status = http.StatusServiceUnavailable
	}
	reply(w, status, r.answer(outcome, total))
}

// answer passes the verdict on whole: the promises reach a client only if the
// status, the version, the staleness and what is missing all do.
func (r *router) answer(o scatter.Outcome, total result) answer {
	a := answer{Pages: total.Pages, Answer: client.Answer{
		Status: client.Outcome(o.Status), Reason: string(o.Reason), Stale: o.Stale, AgeMS: o.Age.Milliseconds(), Router: r.name,
		Segments: total.Segments, Rows: total.Rows, Checksum: fmt.Sprintf("%016x", total.Checksum), Servers: o.Servers,
	}}
	if o.Versioned {
		a.Version = &o.Version
	}
	if o.Missing.Count > 0 {
		a.Missing = &client.Missing{Count: o.Missing.Count}
		for _, m := range o.Missing.Segments {
			a.Missing.Segments = append(a.Missing.Segments, client.MissingSegment{Name: m.Name, Reason: string(m.Reason), Server: m.Server})
		}
	}
	return a
}

// send is the engine's transport. Retries and hedges are scatter's.
func (r *router) send(ctx context.Context, request scatter.Request, f filter) (_ result, lacks []uint64, _ error) {
	to, _ := request.Snapshot.Server(request.Server)
	body, err := json.Marshal(scanRequest{to.Name, r.identity, request.Snapshot.Version(), request.IDs, f})
	if err != nil {
		return result{}, nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+to.Address+"/scan", bytes.NewReader(body))
	if err != nil {
		return result{}, nil, err
	}
	resp, err := r.http.Do(req)
	if err != nil {
		return result{}, nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return result{}, nil, fmt.Errorf("%s replied %s", to.Name, resp.Status)
	}
	var out scanReply
	err = json.NewDecoder(resp.Body).Decode(&out)
	return out.Result, out.Lacks, err
}
