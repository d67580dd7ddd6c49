package main

// This file is the data server behind the plain routers. It keeps rows only in memory, so it loads them again after a restart.

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/command"
)

// askedMark begins the line that a server logs for each request: then its version, and the segments that it was asked for and holds.
const askedMark = "asked "

type engine struct {
	archive string
	held    sync.Map // From id to *replica.
}

type replica struct {
	client.SegmentInfo
	rows []row
}

func newServerCommand() *cobra.Command {
	e := new(engine)
	cfg := dataserver.Config{Storage: e, Query: e.query}
	cmd := &cobra.Command{Use: "server", Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error {
		server, err := dataserver.New(cfg)
		if err != nil {
			return err
		}
		return server.Run(cmd.Context())
	}}
	command.AddServerFlags(cmd, &cfg)
	cmd.Flags().StringVar(&e.archive, "archive", "", "folder that has each file under its checksum")
	return cmd
}

func (e *engine) replica(id uint64) *replica {
	value, _ := e.held.Load(id)
	r, _ := value.(*replica)
	return r
}

func (e *engine) IDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) { e.held.Range(func(id, _ any) bool { return yield(id.(uint64)) }) }
}

func (e *engine) Lookup(id uint64) (client.SegmentInfo, bool) {
	if r := e.replica(id); r != nil {
		return r.SegmentInfo, true
	}
	return client.SegmentInfo{}, false
}

// dawdle lets faults fall inside loads and unloads.
func dawdle(ctx context.Context) { backoff.Sleep(ctx, rand.N(200*time.Millisecond)) }

func (e *engine) Load(ctx context.Context, segments []client.SegmentInfo) error {
	dawdle(ctx)
	for _, s := range segments {
		rows, err := parquet.ReadFile[row](filepath.Join(e.archive, sumIn(s.Content)))
		if err != nil {
			return err
		}
		e.held.Store(s.ID, &replica{s, rows})
	}
	return nil
}

func (e *engine) Unload(ids []uint64) error {
	for _, id := range ids {
		e.held.Delete(id)
	}
	dawdle(context.Background())
	return nil
}

// Measure is only ever asked about n.
func (e *engine) Measure(_ context.Context, id uint64, _ []string) ([]bounds.Range, error) {
	r, all := e.replica(id), bounds.Nulls()
	if r == nil {
		return nil, errors.New("it is not held")
	}
	for _, row := range r.rows {
		if row.N != nil {
			all = all.With(bounds.Numbers(float64(*row.N), float64(*row.N)))
		}
	}
	return []bounds.Range{all}, nil
}

// query sends every row that passes, so that all grouping and sorting is the router's.
func (e *engine) query(_ context.Context, result *dataserver.Result, request *dataserver.Request) error {
	var q question
	if err := json.Unmarshal(request.Payload, &q); err != nil {
		return dataserver.Reject(err.Error())
	}
	var sums dataserver.Sums
	var names []string
	out, comma, padding := bufio.NewWriter(result), "", strings.Repeat("x", q.Padding)
	fmt.Fprint(out, "[")
	for _, id := range request.IDs {
		held := e.replica(id)
		if held == nil {
			result.Lack(id)
			continue
		}
		sums.Segments++
		names = append(names, held.Name)
		for _, r := range held.rows {
			switch {
			case !q.passes(&r) || r.Time < request.Start || r.Time >= request.End:
				continue
			case q.Kind == groups:
				fmt.Fprintf(out, `%s{"page":%q,"count":1,"sum":%d,"most":%[3]d}`, comma, r.Page, r.ID)
			default:
				fmt.Fprintf(out, `%s{"id":%d,"ts":%d,"padding":"%s"}`, comma, r.ID, r.Time, padding)
			}
			comma = ","
		}
	}
	fmt.Fprint(out, "]")
	fmt.Printf("%s%d %s\n", askedMark, request.Version, strings.Join(names, " "))
	result.SetSums(sums)
	return out.Flush()
}
