// Engine is a Tidemark data server that runs SQL in DuckDB over Parquet segments and streams.
// Tidemark's own store and routers do the rest. See README.md.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tidemark/tidemark/dataserver"
)

func main() {
	// The command line is that of `tidemark server`, so that `tidemark up` can start this in its place.
	if len(os.Args) < 2 || os.Args[1] != "server" {
		log.Fatal("usage: engine server --name NAME --dir DIR --identity ID --stores URL,URL,URL")
	}
	var cfg dataserver.Config
	flag.StringVar(&cfg.Name, "name", "", "the server's name in placements")
	flag.StringVar(&cfg.Dir, "dir", "", "folder for what it holds")
	flag.StringVar(&cfg.Identity, "identity", "", "the store's identity")
	flag.StringVar(&cfg.Listen, "listen", "127.0.0.1:0", "host:port to listen on")
	flag.StringVar(&cfg.TLSDir, "tls-dir", "", "folder with ca.pem, cert.pem and key.pem; turns TLS on")
	flag.IntVar(&cfg.Workers, "workers", 4, "queries to run at once, each on one thread")
	zone := flag.String("zone", "", "the server's zone, for tables that prefer or require one")
	streamDir := flag.String("streams", "", "folder of the files that growing segments follow")
	stores := flag.String("stores", "", "the store members' URLs, separated by commas")
	_ = flag.CommandLine.Parse(os.Args[2:]) // It exits on an error.
	cfg.Stores = strings.Split(*stores, ",")
	if *zone != "" {
		cfg.Attrs = map[string]string{"zone": *zone}
	}

	files, err := openStorage(filepath.Join(cfg.Dir, "segments"))
	if err != nil {
		log.Fatal(err)
	}
	e, err := openEngine(files, cfg.Workers)
	if err != nil {
		log.Fatal(err)
	}
	e.files.root = *streamDir
	cfg.Storage = e.files
	cfg.Query = e.query
	server, err := dataserver.New(cfg)
	if err != nil {
		log.Fatal(err)
	}
	e.lost = server.Holder().Lost

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = server.Run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
