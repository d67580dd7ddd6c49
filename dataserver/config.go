package dataserver

import (
	"errors"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/client"
)

// DefaultDrainTimeout is the default of Config.DrainTimeout.
const DefaultDrainTimeout = 30 * time.Second

// Config describes a server. The fields down to Query are required.
type Config struct {
	// Name is the server's name in placements, and Identity the store's.
	Name, Identity string
	// Stores are the URLs of the store's members.
	Stores []string
	// Dir is a folder on the same disk as the replicas. The server keeps a few small files there,
	// and the long results of streamed queries until they are read.
	Dir     string
	Storage client.Storage
	Query   QueryFunc
	// Engine takes the place of Query, for an engine that never blocks.
	Engine Engine

	// Listen is the host:port to listen on. The default is a free loopback port.
	Listen string
	// Advertise is the host:port that routers dial. The default is the one listened
	// on; for a wildcard, the address that reaches the store, or under TLS this machine's name.
	Advertise string
	// Attrs label the server for replica policies, under keys such as "zone" and "tier".
	Attrs map[string]string
	// TLSDir has ca.pem, cert.pem and key.pem, and turns TLS on. Without it, the
	// server listens beyond loopback only if Insecure is set.
	TLSDir   string
	Insecure bool
	// CutFile is for fault tests. It lists traffic to drop, and is read again on SIGUSR1.
	CutFile string

	// Workers is how many requests run at once. Others wait. The default is GOMAXPROCS.
	// Set it to what the engine can run without slowing down: routers steer by the wait.
	Workers int
	// MeasureWorkers makes Workers only a first guess. Whenever all are busy, the server finds how many
	// the engine can use, from 2 to 256. It is off because Query may rely on Workers as a bound.
	// Turn it on if the engine's capacity is unknown. See journal/measured-workers.md.
	MeasureWorkers bool
	// MaxWait is about how long a table's requests wait for a worker before more are
	// refused. The default is DefaultMaxWait. Two for each worker may always wait.
	MaxWait time.Duration
	// InOrder stops small queries from overtaking large ones. It gains only a likeness
	// to engines that serve first come first served, and costs small queries time, so
	// turn it on only for comparisons. See journal/server-queue.md.
	InOrder bool

	// LoadBatch and LoadParallel are client.HolderConfig's Batch and Parallel.
	LoadBatch, LoadParallel int
	// DrainTimeout is how long a stopping server waits for the requests in hand.
	// The default is DefaultDrainTimeout.
	DrainTimeout time.Duration
	Logger       *slog.Logger
}

// check leaves to client.NewHolder what that checks.
func (cfg *Config) check() error {
	switch {
	case (cfg.Query == nil) == (cfg.Engine == nil):
		return errors.New("a server needs either a Query or an Engine")
	case cfg.Dir == "":
		return errors.New("a server needs a Dir")
	case cfg.Workers < 0 || cfg.MaxWait < 0 || cfg.DrainTimeout < 0:
		return errors.New("a server's Workers, MaxWait and DrainTimeout must not be negative")
	}
	return nil
}
