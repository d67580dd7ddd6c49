package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

// downFor is how long a node stays down after it exits. It is over the 2 s of the third promise, which the verdict relies on.
const downFor = 2100 * time.Millisecond

// node is one process of a machine.
type node struct {
	name  string
	role  scene.Role
	args  []string
	procs int // Its GOMAXPROCS, unless 0.
	// addresses are where it says whether it is ready.
	addresses []string
}

func (m *Machine) nodes() (nodes []node) {
	sc := m.scene
	stores := "--stores=" + strings.Join(sc.Stores(), ",")
	zone := "--zone=" + scene.ZoneName(m.Zone)
	add := func(n, procs int, addresses []string, args ...string) {
		name := scene.Name(m.Role, n)
		args = append(args, "--dir="+filepath.Join(m.cfg.Data, name), "--identity="+identity, "--insecure")
		if m.Role != scene.Server {
			args = append(args, "--name="+name, "--listen="+m.bound(addresses[0]))
		}
		nodes = append(nodes, node{name, m.Role, args, procs, addresses})
	}
	switch m.Role {
	case scene.Writer:
		if sc.Balancer != nil {
			nodes = []node{{name: string(scene.Balancer), role: scene.Balancer, args: append([]string{"balance", "--watch", stores}, sc.Balancer...)}}
		}
	case scene.Member:
		args := []string{"store", "--peer-listen=" + m.bound(sc.Address(m.Machine, scene.Side))}
		for _, other := range sc.Of(scene.Member) {
			name := scene.Name(scene.Member, other.Rank)
			args = append(args, "--members="+name+"="+sc.Stores()[other.Rank], "--peers="+name+"="+m.network.URL(sc.Address(other, scene.Side)))
		}
		add(m.Rank, 0, []string{sc.Address(m.Machine, scene.Main)}, args...)
	case scene.Router:
		for _, r := range sc.RoutersOn(m.Machine) {
			address := sc.RouterAddress(m.Machine, r)
			add(r, sc.RouterProcs, []string{address}, "router", "--advertise="+address, stores, zone)
		}
	case scene.Server:
		for _, servers := range sc.StubsOn(m.Machine) {
			var addresses []string
			args := []string{"lab", "stubs", "--work=" + sc.Work, stores, zone}
			for _, s := range servers {
				address := sc.ServerAddress(m.Machine, s)
				addresses, args = append(addresses, address), append(args, m.fleet.Servers()[s]+"="+address)
			}
			if m.cfg.Hosts == Loopback { // All the stubs then share one disk, which keeps its power.
				args = append(args, "--unsynced")
			} else {
				args = append(args, "--everywhere")
			}
			add(servers[0], 1, addresses, args...)
		}
	}
	return nodes
}

// Up runs the machine's nodes until ctx ends, and starts again any that exits. Found is for a fleet's
// first start: members then found the store, and the writer loads the placement.
func (m *Machine) Up(ctx context.Context, found bool) error {
	unlock, err := durable.Lock(m.cfg.Scratch, "up.lock")
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := m.prepare(ctx, group, found); err != nil {
			return err
		}
		for _, n := range m.nodes() {
			group.Go(func() error { return m.keep(ctx, n) })
		}
		m.cfg.Progress("ready")
		return nil
	})
	<-ctx.Done()
	return errors.Join(group.Wait(), unlock())
}

func (m *Machine) prepare(ctx context.Context, group *errgroup.Group, found bool) error {
	switch {
	case !found:
	case m.Role == scene.Writer:
		return m.setUp(ctx, group)
	case m.Role == scene.Router:
		// A router that followed the loading would only slow it.
		return m.until(ctx, "see the placement loaded", func() error { return m.get(ctx, m.writerURL(scene.Side), time.Second, discard) })
	case m.Role == scene.Member:
		name := m.nodes()[0].name
		return m.spawn(ctx, node{name: name, args: []string{"init", "--name=" + name, "--dir=" + filepath.Join(m.cfg.Data, name), "--identity=" + identity}})
	}
	return nil
}

func (m *Machine) keep(ctx context.Context, n node) error {
	for {
		err := m.spawn(ctx, n)
		if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited && ctx.Err() == nil {
			return err
		}
		if !backoff.Sleep(ctx, downFor) {
			return nil
		}
	}
}

// spawn runs a node until it exits. Meanwhile a file has its process id.
func (m *Machine) spawn(ctx context.Context, n node) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := appendTo(m.scratch(n.name + ".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, program, append(n.args, "--log-format=json")...)
	cmd.Stdout, cmd.Stderr = log, log
	if n.procs > 0 {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", n.procs))
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	defer os.Remove(m.pidFile(n))
	if err := writeNumber(m.pidFile(n), uint64(cmd.Process.Pid)); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	if err = cmd.Wait(); err != nil {
		fmt.Fprintf(log, "\n"+`{"level":"ERROR","msg":%q}`+"\n", "the process ended: "+err.Error())
	}
	return err
}

func (m *Machine) pidFile(n node) string { return m.scratch(n.name + ".pid") }

// pid returns 0 while the node is down.
func (m *Machine) pid(n node) int {
	pid, _ := readNumber(m.pidFile(n))
	return int(pid)
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}
