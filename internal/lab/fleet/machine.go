// Package fleet runs one machine's part of a scene. Each machine is started from outside, and
// takes no orders: all that it asks another is the time, and what the store did.
//
//	Up    starts the machine's nodes, and keeps them running. The writer loads the placement.
//	Play  makes one run: it sends or watches the machine's share, checks it, and writes a summary.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/netx"
)

const (
	identity = "lab-fleet"
	// Loopback is the name of the hosts that puts every machine on this one.
	Loopback = "127.0.0.1"
	// pollEvery spaces the attempts of anything that waits for another process.
	pollEvery = 250 * time.Millisecond
	sayEvery  = 10 * time.Second
)

// Config places a machine in a scene.
type Config struct {
	Scene, Hosts string
	Index        int
	// Data is for the nodes' own folders, and may lose unsynced writes with the power. Scratch,
	// for logs and recordings, may not. Out gets only the summaries.
	Data, Scratch, Out string
	Progress           func(string)
}

// Machine is this machine.
type Machine struct {
	scene.Machine
	cfg     Config
	opened  time.Time
	scene   *scene.Scene
	fleet   *gen.Fleet
	network *netx.Network
	http    *http.Client
	store   *client.Store
}

// Open reads the scene, and makes the folders.
func Open(ctx context.Context, cfg Config) (*Machine, error) {
	sc, err := scene.Read(cfg.Scene)
	if err != nil {
		return nil, err
	}
	if cfg.Index < 0 || cfg.Index >= len(sc.All()) {
		return nil, fmt.Errorf("the scene has machines 0 to %d, and no %d", len(sc.All())-1, cfg.Index)
	}
	sc.Hosts = cfg.Hosts
	m := &Machine{Machine: sc.All()[cfg.Index], cfg: cfg, opened: time.Now(), scene: sc}
	if m.fleet, err = gen.New(sc.Fleet); err != nil {
		return nil, err
	}
	if m.network, err = netx.New(ctx, netx.Config{Insecure: true}); err != nil {
		return nil, err
	}
	m.http = m.network.HTTPClient(netx.Routers)
	m.store = &client.Store{URLs: sc.Stores(), Identity: identity, HTTP: m.network.HTTPClient(netx.Stores), Writer: "lab"}
	if transport, ok := m.store.HTTP.Transport.(*http.Transport); ok {
		transport.MaxIdleConns = mostChangesInFlight // So many to each member in turn would use up the descriptors.
	}
	return m, errors.Join(os.MkdirAll(cfg.Data, 0o755), os.MkdirAll(cfg.Scratch, 0o755), os.MkdirAll(cfg.Out, 0o755))
}

func (m *Machine) scratch(name string) string { return filepath.Join(m.cfg.Scratch, name) }

// bound returns what to listen on, to be reached at address.
func (m *Machine) bound(address string) string {
	if m.cfg.Hosts == Loopback {
		return address
	}
	_, port, _ := net.SplitHostPort(address) // The scene made it.
	return net.JoinHostPort("0.0.0.0", port)
}

func (m *Machine) listen(service scene.Service) (net.Listener, error) {
	return m.network.Listen(m.bound(m.scene.Address(m.Machine, service)))
}

func (m *Machine) writerURL(service scene.Service) string {
	return m.network.URL(m.scene.Address(m.scene.All()[0], service))
}

// status asks a node how it is. One that does not answer in a second is not ready.
func (m *Machine) status(ctx context.Context, address string) client.Status {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := client.NodeStatus(ctx, m.http, m.network.URL(address))
	return status
}

// until tries something until it works, and says now and then why it has not.
func (m *Machine) until(ctx context.Context, what string, try func() error) error {
	for said := time.Now(); ; {
		err := try()
		if err == nil {
			return nil
		}
		if time.Since(said) > sayEvery {
			m.cfg.Progress(fmt.Sprintf("waiting to %s: %v", what, err))
			said = time.Now()
		}
		if !backoff.Sleep(ctx, pollEvery) {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}

func writeNumber(path string, n uint64) error {
	return os.WriteFile(path, strconv.AppendUint(nil, n, 10), 0o644)
}

func readNumber(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(text), 10, 64)
}
