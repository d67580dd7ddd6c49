package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
)

// VersionHeader names the version of a streamed reply.
const VersionHeader = "Tidemark-Version"

// WriterHeader carries a writer's name for itself, which the log records.
const WriterHeader = "Tidemark-Writer"

// BalancerPrefix starts that name for a balancer, whose changes do not wait behind other writers'.
const BalancerPrefix = "balance:"

// Stream is a reply in JSON Lines. Read it either with All or as raw bytes,
// then close it. A reply that is cut short ends in an error.
type Stream[T any] struct {
	io.ReadCloser
	// Version is the version that the lines describe, or for a log, the last.
	Version uint64
}

// All yields each line in turn, and stops after an error.
func (s *Stream[T]) All() iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		dec := json.NewDecoder(s)
		for {
			var line T
			err := dec.Decode(&line)
			if errors.Is(err, io.EOF) || !yield(line, err) || err != nil {
				return
			}
		}
	}
}

// Placement streams every segment at a version, or at the head if at is nil.
func (s *Store) Placement(ctx context.Context, at *uint64) (*Stream[Segment], error) {
	return openStream[Segment](ctx, s, "/v1/placement"+versionQuery(at))
}

// TablePlacement is [Store.Placement] for one table. If there is none, the error is an [*Error] with status 404.
func (s *Store) TablePlacement(ctx context.Context, table string, at *uint64) (*Stream[Segment], error) {
	return openStream[Segment](ctx, s, "/v1/placement"+tableQuery(table, at))
}

func tableQuery(table string, at *uint64) string {
	query := url.Values{"table": {table}}
	if at != nil {
		query.Set("version", fmt.Sprint(*at))
	}
	return "?" + query.Encode()
}

// Servers streams the server list at a version, or at the head if at is nil.
func (s *Store) Servers(ctx context.Context, at *uint64) (*Stream[Server], error) {
	return openStream[Server](ctx, s, "/v1/servers"+versionQuery(at))
}

// Log streams every version later than after, up to the head. If those are no
// longer kept, the error is an [*Error] with status 410.
func (s *Store) Log(ctx context.Context, after uint64) (*Stream[LogLine], error) {
	return openStream[LogLine](ctx, s, fmt.Sprint("/v1/log?after=", after))
}

func versionQuery(at *uint64) string {
	if at == nil {
		return ""
	}
	return fmt.Sprint("?version=", *at)
}

func openStream[T any](ctx context.Context, s *Store, path string) (*Stream[T], error) {
	return streamOf[T](s.send(ctx, http.MethodGet, path, nil))
}

func streamOf[T any](resp *http.Response, err error) (*Stream[T], error) {
	if err != nil {
		return nil, err
	}
	version, err := strconv.ParseUint(resp.Header.Get(VersionHeader), 10, 64)
	if err != nil {
		_ = resp.Body.Close()
		return nil, fmt.Errorf("header %s: %w", VersionHeader, err)
	}
	return &Stream[T]{resp.Body, version}, nil
}
