package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
)

// watch samples followers' views. One is late if it lacks a change that was acknowledged 2 s before.
type watch struct {
	sampled, held, late atomic.Int64

	mu   sync.Mutex
	acks []ack // Rising in both fields.
}

type ack struct {
	at      time.Time
	version uint64
}

func (w *watch) acknowledged(version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if version > w.acks[len(w.acks)-1].version {
		w.acks = append(w.acks, ack{time.Now(), version})
	}
}

func (w *watch) due() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := time.Now().Add(-2 * time.Second)
	return w.acks[sort.Search(len(w.acks), func(i int) bool { return w.acks[i].at.After(before) })-1].version
}

func (w *watch) sample(ctx context.Context, f *feed.Feed) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		w.sampled.Add(1)
		if due, view := w.due(), f.View(); view.Snapshot == nil {
			w.held.Add(1)
		} else if view.Snapshot.Version() < due {
			w.late.Add(1)
		}
	}
}

// narrow is a connection that shares a link with a follower's others.
type narrow struct {
	net.Conn
	link *rate.Limiter
}

func (n narrow) Read(p []byte) (int, error) {
	got, err := n.Conn.Read(p[:min(len(p), n.link.Burst())])
	time.Sleep(n.link.ReserveN(time.Now(), got).Delay())
	return got, err
}

// follow starts a follower for each link, and narrows that once the follower is ready.
func follow(ctx context.Context, urls []string) *watch {
	w := &watch{acks: []ack{{}}}
	status, err := client.NodeStatus(ctx, http.DefaultClient, urls[0])
	check(err)
	for i, text := range strings.FieldsFunc(*links, func(r rune) bool { return r == ',' }) {
		speed, err := strconv.Atoi(text)
		check(err)
		link := rate.NewLimiter(rate.Inf, min(64<<10, max(1400, speed/200)))
		transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil || speed == 0 {
				return c, err
			}
			return narrow{c, link}, nil
		}}
		f, err := feed.New(feed.Config{
			Name: fmt.Sprint("changes-", os.Getpid(), "-", i), Identity: status.Identity, Stores: urls, HTTPClient: &http.Client{Transport: transport},
			RecentBytes: -1, Transient: true, Logger: slog.New(slog.DiscardHandler),
		})
		check(err)
		go f.Run(ctx) //nolint:errcheck // It ends with ctx.
		_, err = f.WaitVersion(ctx, 0)
		check(err)
		link.SetLimit(rate.Limit(speed))
		go w.sample(ctx, f)
	}
	return w
}
