package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

const (
	// viewEvery is how often an open status page asks for the cluster.
	viewEvery = 2 * time.Second
	// stragglerPatience is how long the writer, once it is done, waits for the others to fetch the log.
	stragglerPatience = time.Minute
)

// conduct is the writer's part of a run.
func (p *play) conduct(ctx context.Context, cue Cue) (err error) {
	if err := p.cue(cue); err != nil {
		return err
	}
	log, err := p.openLog()
	if err != nil {
		return err
	}
	l, err := p.listen(scene.Main)
	if err != nil {
		return err
	}
	var acks []check.Ack
	written, fetched := make(chan struct{}), make(chan struct{}, 1+p.scene.Machines.Loads+p.scene.Machines.Servers)
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+programmePath, func(w http.ResponseWriter, _ *http.Request) { httpx.JSON(w, http.StatusOK, p.programme) })
	mux.HandleFunc("GET "+clockPath, func(w http.ResponseWriter, _ *http.Request) { httpx.JSON(w, http.StatusOK, p.now()) })
	mux.HandleFunc("GET "+acksPath, func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-written:
			httpx.JSON(w, http.StatusOK, acks)
		case <-r.Context().Done():
		}
	})
	mux.HandleFunc("GET "+logPath, func(w http.ResponseWriter, r *http.Request) {
		if log.serve(w, r) {
			select {
			case fetched <- struct{}{}:
			default:
			}
		}
	})
	serving, stop := context.WithCancel(ctx)
	var server errgroup.Group
	server.Go(func() error { return httpx.Serve(serving, l, mux, stragglerPatience) })
	defer func() {
		stop()
		err = errors.Join(err, server.Wait())
	}()

	var writes []recording.Write
	if err := p.watch(ctx, func(ctx context.Context) error {
		writes = p.sendChanges(ctx)
		return p.awaitEnd(ctx)
	}, log.tail, p.viewCluster); err != nil {
		return err
	}
	acks = p.tallyWrites(writes)
	close(written)
	if err := p.checkStore(ctx, log, writes); err != nil {
		return err
	}
	if err := p.finish(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stragglerPatience)
	defer cancel()
	for range cap(fetched) {
		select {
		case <-fetched:
		case <-ctx.Done():
			return errors.New("some machine never fetched the log")
		}
	}
	return nil
}

func (p *play) cue(cue Cue) (err error) {
	p.zero = p.opened.Add(cue.Lead)
	p.Name, p.ID = cue.Run, fmt.Sprint(cue.Run, "-", p.zero.Unix())
	if p.Run, err = p.scene.Run(cue.Run); err != nil {
		return err
	}
	p.Run.Queries *= cue.Share
	p.Run.Echoes *= cue.Share
	if p.Base, err = readNumber(p.scratch(baseFile)); err != nil {
		return fmt.Errorf("the fleet is not up yet: %w", err)
	}
	return p.begin()
}

// reader returns a client that tries the n'th member first. Its retries do not move the changes to another.
func (p *play) reader(n int) *client.Store {
	urls := p.store.URLs
	n %= len(urls)
	return &client.Store{URLs: slices.Concat(urls[n:], urls[:n]), Identity: identity, HTTP: p.http}
}

// viewCluster stands for an operator who keeps the status page open.
func (p *play) viewCluster(ctx context.Context) error {
	for store := p.reader(1); backoff.Sleep(ctx, viewEvery); {
		asked := p.now()
		if _, err := store.Cluster(ctx); err == nil {
			p.summary.At(asked).Views.Add(p.now()-asked, 1)
		}
	}
	return nil
}

func (p *play) tallyWrites(writes []recording.Write) (acks []check.Ack) {
	var troubles troubles
	for _, w := range writes {
		if w.Version == 0 {
			troubles.add(tally.Unacked, string(scene.Writer), string(w.Ops[0].Op), w.Due, tally.Span{From: w.Sent, To: w.Done}, func() string { return w.Error })
			continue
		}
		acks = append(acks, check.Ack{At: w.Done, Version: w.Version})
		p.summary.At(w.Due).Changes.Add(w.Done-w.Due, 1)
		p.summary.At(w.Done).Acks++
		p.summary.Counts["changes acknowledged and checked"]++
		p.summary.Counts["changes' ops"] += len(w.Ops)
	}
	p.summary.Troubles = troubles.list()
	return acks
}

// checkStore reads the whole placement back, from every member in turn, and checks it and the log.
func (p *play) checkStore(ctx context.Context, log *logCopy, writes []recording.Write) error {
	p.cfg.Progress("reading the placement back")
	ctx, cancel := context.WithTimeout(ctx, writerPatience)
	defer cancel()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(len(p.store.URLs))
	final, turn := map[string]check.TableSum{}, 0
	for table := range p.fleet.Tables() {
		store := p.reader(turn)
		turn++
		group.Go(func() error {
			return p.until(ctx, "read "+table, func() error {
				sum, err := readTable(ctx, store, table)
				mu.Lock()
				defer mu.Unlock()
				final[table] = sum
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	apart, err := p.fetchLog(ctx)
	if err != nil {
		return err
	}
	view, err := p.store.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	p.summary.Counts["segments with no usable replica at the end"] = view.Unavailable.Count
	p.summary.Counts["segments short of replicas at the end"] = view.Short.Count
	p.summary.Found, err = apart.Store(writes, final)
	return err
}

func readTable(ctx context.Context, store *client.Store, table string) (sum check.TableSum, err error) {
	stream, err := store.TablePlacement(ctx, table, nil)
	if err != nil {
		return sum, err
	}
	defer stream.Close()
	sum.Version = stream.Version
	for s := range jsonl.Until(jsonl.Read[client.Segment](stream, jsonl.Lenient), &err) {
		sum.Add(s)
	}
	return sum, err
}
