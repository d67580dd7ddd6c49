package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"

	"github.com/tidemark/tidemark/client"
)

// scanRequest is what a router asks of a server.
type scanRequest struct {
	// Addresses get reused, so a request says whom it is for.
	Server, Identity string
	Version          uint64
	IDs              []uint64
	Filter           filter
}

type scanReply struct {
	Result result
	Lacks  []uint64
}

type server struct {
	options
	storage  *storage
	auditLog io.Writer
}

func runServer(ctx context.Context, o options) (err error) {
	s := &server{options: o, auditLog: io.Discard}
	if s.storage, err = openStorage(o.dir, o.archive); err != nil {
		return err
	}
	if o.audit != "" {
		if s.auditLog, err = os.OpenFile(o.audit, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640); err != nil {
			return err
		}
	}
	listener, err := listen(o.listen)
	if err != nil {
		return err
	}
	holder, err := client.NewHolder(client.HolderConfig{
		Name: o.name, Address: listener.Addr().String(), Identity: o.identity, Stores: o.stores, Storage: s.storage, Dir: o.dir,
	})
	if err != nil {
		return err
	}
	// The holder outlives ctx, since it has to tell the store that we are leaving.
	holding, stopHolding := context.WithCancel(context.Background())
	defer stopHolding()
	go holder.Run(holding)

	mux := http.NewServeMux()
	mux.HandleFunc("POST /scan", s.scan)
	mux.Handle(client.HoldingsPath, holder.Handler())
	mux.Handle(client.HoldingsPath+"/", holder.Handler())
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { reply(w, http.StatusOK, holder.Stats()) })
	return serve(ctx, listener, mux, func(ctx context.Context) {
		if err := holder.Leave(ctx); err != nil {
			slog.Warn("stopping without notice", "error", err)
		}
	})
}

// scan answers for exactly the segments asked, and names those that it lacks.
func (s *server) scan(w http.ResponseWriter, r *http.Request) {
	var req scanRequest
	if err := json.NewDecoder(r.Body).Decode(&req); err != nil {
		replyError(w, http.StatusBadRequest, err)
		return
	}
	if req.Server != s.name || req.Identity != s.identity {
		replyError(w, http.StatusMisdirectedRequest, fmt.Errorf("this is server %q of store %q", s.name, s.identity))
		return
	}
	var out scanReply
	var table string
	var names []string
	for _, id := range req.IDs {
		if seg, ok := s.storage.get(id); ok {
			out.Result.scan(seg, req.Filter)
			table, names = seg.Info.Table, append(names, seg.Info.Name)
		} else {
			out.Lacks = append(out.Lacks, id)
		}
	}
	if err := json.NewEncoder(s.auditLog).Encode(map[string]any{"server": s.name, "version": req.Version, "table": table, "segments": names}); err != nil {
		slog.Warn("cannot write the audit log", "error", err)
	}
	reply(w, http.StatusOK, out)
}
