// Engine is a small query engine for page views, built on Tidemark's public
// packages. It has its own controller, data servers, brokers and queries, and
// takes from Tidemark only the store and the routing. See docs/embedding.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: engine COMMAND [flags]

  server     hold segments and scan them
  router     answer queries
  ingest     cut the views on standard input into segments, and publish them
  compact    merge the segments that cover the same minute
  rebalance  even out the servers' replicas`

// options holds every command's flags.
type options struct {
	name, dir, listen, identity string
	stores                      []string
	archive                     archive
	table, audit                string
}

var commands = map[string]func(context.Context, options) error{
	"server": runServer, "router": runRouter,
	"ingest": control(ingest), "compact": control(compact), "rebalance": control(rebalance),
}

func main() {
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	var o options
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	flags.Func("stores", "the store members' URLs, separated by commas", func(urls string) error {
		o.stores = strings.Split(urls, ",")
		return nil
	})
	flags.StringVar(&o.identity, "identity", "", "the store's identity (server, router)")
	flags.StringVar(&o.name, "name", "", "this node's name (server, router)")
	flags.StringVar(&o.dir, "dir", "", "this node's own folder (server, router)")
	flags.StringVar(&o.listen, "listen", "127.0.0.1:0", "loopback host:port to listen on (server, router)")
	flags.StringVar((*string)(&o.archive), "archive", "archive", "the shared folder of segment files")
	flags.StringVar(&o.table, "table", "views", "the table to change (ingest, compact, rebalance)")
	flags.StringVar(&o.audit, "audit", "", "a file to log every scan to (server)")
	_ = flags.Parse(os.Args[2:]) // It exits on an error.

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, o)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "engine:", err)
		os.Exit(1)
	}
}

// listen refuses to go beyond loopback, since this engine has no TLS.
func listen(addr string) (net.Listener, error) {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil || !tcp.IP.IsLoopback() {
		return nil, errors.Join(fmt.Errorf("--listen %q is not a loopback host:port", addr), err)
	}
	return net.Listen("tcp", addr)
}

// serve answers until ctx ends, then calls leave, and finishes the requests in flight.
func serve(ctx context.Context, l net.Listener, h http.Handler, leave func(context.Context)) error {
	server := &http.Server{Handler: http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(h, 1<<20)), ReadHeaderTimeout: time.Minute}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	leave(ctx)
	_ = server.Shutdown(ctx) // Whatever is still open ends with the process.
	return nil
}

func reply(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(v) // Fails only when the client has gone.
}

func replyError(w http.ResponseWriter, status int, err error) {
	reply(w, status, map[string]string{"error": err.Error()})
}
