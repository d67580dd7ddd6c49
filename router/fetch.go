package router

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/slab"
)

// fetch is a call's result that is parked on its server. The call stays open until the bytes are
// here, so it is hedged and retried like any other that is slow to end.
type fetch struct {
	reply  datawire.Reply
	cancel context.CancelFunc // nil until it has begun
}

// awaitFetch takes a Result that is parked. The fetch begins in the job's turn, if the call is still wanted then.
func (j *job) awaitFetch(token int, reply *datawire.Reply) {
	f := &fetch{reply: *reply}
	f.reply.Missing = slices.Clone(reply.Missing)
	j.calls[token].fetch = f
	j.unfetched = append(j.unfetched, token)
}

// beginFetches reads each parked result beside the loop, straight into the memory that it is merged from.
func (j *job) beginFetches() {
	for len(j.unfetched) > 0 && j.mayFetch() && !j.scatter.Done() {
		token := j.unfetched[0]
		j.unfetched = j.unfetched[1:]
		if c := &j.calls[token]; c.fetch != nil && j.reserveResult(c, c.fetch.reply.Total) {
			j.beginFetch(token, c.fetch)
		}
	}
}

// mayFetch is false while a merge has its share of the memory in results that it has yet to read. The
// rest wait on their servers, and that counts against the timeout, so the share is not small.
func (j *job) mayFetch() bool {
	most := j.router.unmergedShare()
	if j.stepping() {
		return j.early.busy+j.unmergedBytes+j.fetchedBytes < most
	}
	// One fetch never holds back all others, since it may be stuck.
	return j.spec == nil || j.fetches < 2 || j.fetchedBytes < most
}

func (j *job) beginFetch(token int, f *fetch) {
	w := j.worker
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(w.running)
	j.fetches, j.fetchedBytes = j.fetches+1, j.fetchedBytes+f.reply.Total
	go func() {
		fetched := result{body: slab.Get(f.reply.Total), lent: true, size: f.reply.Total}
		var fault error
		err := f.reply.Parked.Read(ctx, 0, fetched.body)
		if err == nil {
			fault = fetched.fault()
		}
		w.Loop.Post(func() {
			if ctx.Err() != nil { // The job may be another query's by now.
				return
			}
			c := &j.calls[token]
			w.touch(j)
			j.close(c)
			j.unpark(c)
			switch {
			case !j.scatter.Awaits(c.ticket):
			case err != nil:
				j.fail(c, err)
			default:
				c.result = fetched
				j.arrived(token, &f.reply, fault)
			}
		})
	}()
}

// unpark lets go of the call's result on its server, if it has one there.
func (r *run) unpark(c *call) {
	if c.fetch != nil && c.fetch.cancel != nil {
		c.fetch.cancel()
		r.fetches, r.fetchedBytes = r.fetches-1, r.fetchedBytes-c.fetch.reply.Total
	}
	if c.parked != nil {
		c.parked.Drop()
	}
	c.parked, c.fetch = nil, nil
}
