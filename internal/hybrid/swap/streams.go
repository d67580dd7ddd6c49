package swap

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/hybrid"
)

// A growing segment has no range, so only its servers know whether it has a row of a period.

// stream is a growing segment that must have no row of a period.
type stream struct {
	client.Segment
	settings map[string]string // Its table's.
	period   Period
}

const (
	// askTimeout leaves a server time to catch up with its stream.
	askTimeout  = 15 * time.Second
	askedAtOnce = 16
	// mostReads keeps a refusal from being put off for good by a stream that is committed during each wait.
	mostReads = 10
)

// checkStreams notes each growing segment that has a row of its period, or of which no server can say.
// Its only error is that the draft is out of date, or that the store cannot say.
func (d *Draft) checkStreams(ctx context.Context, timelessApart bool) error {
	counts, failures := make([]hybrid.Count, len(d.streams)), make([]error, len(d.streams))
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, s := range d.streams {
		asking.Go(func() error {
			counts[i], failures[i] = d.count(ctx, s)
			return nil
		})
	}
	_ = asking.Wait() // Each failure is an obstacle.
	var unknown []client.Segment
	for i, s := range d.streams {
		switch {
		case failures[i] != nil:
			unknown = append(unknown, s.Segment)
			d.block(s.Segment, "is growing, and no server can say whether it has rows %v (%v)", s.period, failures[i])
		case *counts[i].Rows > 0:
			d.block(s.Segment, "has been growing, and has %d rows %v: commit its stream up to its end", *counts[i].Rows, s.period)
		case counts[i].Timeless > 0 && !timelessApart:
			d.block(s.Segment, "has been growing, and has %d rows with no time: commit its stream up to its end", counts[i].Timeless)
		}
	}
	return d.checkStillListed(ctx, unknown)
}

// errOutOfDate says that a growing segment was committed or moved between the read of the store and the question to its servers.
var errOutOfDate = errors.New("a writer keeps committing or moving the growing segments before their servers can be asked")

// checkStillListed returns that error unless the store's head has each of some segments as the draft's version did.
func (d *Draft) checkStillListed(ctx context.Context, segments []client.Segment) error {
	heads := map[string][]client.Segment{}
	for _, s := range segments {
		if _, read := heads[s.Table]; !read {
			now, err := d.segmentsAt(ctx, s.Table, nil)
			if err != nil {
				return err
			}
			heads[s.Table] = slices.DeleteFunc(now, func(s client.Segment) bool { return !s.Growing })
		}
		if !slices.ContainsFunc(heads[s.Table], func(now client.Segment) bool {
			return now.Name == s.Name && now.URI == s.URI && now.Content == s.Content && slices.Equal(now.Replicas, s.Replicas)
		}) {
			return errOutOfDate
		}
	}
	return nil
}

// afresh works a change out again if it is out of date.
func afresh(ctx context.Context, store *client.Store, change func(context.Context, *client.Store) (*Draft, error)) (*Draft, error) {
	for try := 1; ; try++ {
		d, err := change(ctx, store)
		if !errors.Is(err, errOutOfDate) || try == mostReads || !backoff.Sleep(ctx, pauses.Pause(try)) {
			return d, err
		}
	}
}

// count returns the first answer of any replica. Each reads to the stream's end before it answers.
func (d *Draft) count(ctx context.Context, s stream) (hybrid.Count, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	type reply struct {
		count hybrid.Count
		err   error
	}
	servers := slices.DeleteFunc(slices.Clone(d.cluster.Servers), func(server client.ClusterServer) bool {
		// An external server's address is only a writer's word, and is not dialled.
		return server.External || server.Address == "" || !slices.Contains(s.Replicas, server.Name)
	})
	replies := make(chan reply, len(servers))
	for _, server := range servers {
		go func() {
			count, err := d.ask(ctx, server, s)
			if err != nil {
				err = fmt.Errorf("%s: %w", server.Name, err)
			}
			replies <- reply{count, err}
		}()
	}
	failure := errors.New("it has none that can be asked")
	for range servers {
		r := <-replies
		if r.err == nil {
			return r.count, nil
		}
		failure = r.err
	}
	return hybrid.Count{}, failure
}

func (d *Draft) ask(ctx context.Context, server client.ClusterServer, s stream) (count hybrid.Count, _ error) {
	url := strings.TrimSuffix(server.Address, "/")
	if !strings.Contains(url, "://") {
		scheme, _, _ := strings.Cut(d.store.URLs[0], "://") // A cluster has TLS throughout, or not at all.
		url = scheme + "://" + url
	}
	body, _ := json.Marshal(hybrid.CountRequest{ // Strings and numbers cannot fail.
		Table: s.Table, Segment: s.Name, URI: s.URI, Content: s.Content, Settings: s.settings, Start: s.period.Start, End: s.period.End,
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+hybrid.CountPath, bytes.NewReader(body))
	if err != nil {
		return count, err
	}
	response, err := cmp.Or(d.store.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return count, err
	}
	defer response.Body.Close()
	reply := struct {
		hybrid.Count
		Error string
	}{Error: "its engine does not count them"}
	if err := json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&reply); err != nil || response.StatusCode != http.StatusOK || reply.Rows == nil {
		return count, errors.New(reply.Error)
	}
	return reply.Count, nil
}
