package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// command prepares a run of the program with a node's credentials. It is killed when ctx ends.
func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	if c.Certs != "" {
		args = append(args, "--tls-dir", filepath.Join(c.Certs, "node"))
	}
	return exec.CommandContext(ctx, c.binary, args...)
}

// operator runs a client command, and returns its standard output.
func (c *cluster) operator(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	var complaint strings.Builder
	command := c.command(ctx, args...)
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w: %s", args, err, &complaint)
	}
	return output, nil
}

// process is one that `up` does not know of.
type process struct {
	*os.Process
	exited chan struct{}
}

func (p *process) kill() {
	_ = p.Kill() // It may have been killed before.
	<-p.exited
}

// spawn runs a process until ctx ends. Its log goes with the others.
func (c *cluster) spawn(ctx context.Context, name string, args ...string) (*process, error) {
	log, err := os.OpenFile(filepath.Join(c.dir, "logs", name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := c.command(ctx, args...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{command.Process, make(chan struct{})}
	c.spawned.Go(func() { _ = command.Wait(); close(p.exited) })
	return p, nil
}

func (c *cluster) spawnNode(ctx context.Context, n node, args ...string) (*process, error) {
	_, address, _ := strings.Cut(n.URL, "://")
	return c.spawn(ctx, n.Name, append(args, "--name", n.Name, "--identity", c.Identity, "--listen", address)...)
}

// newNode finds a free port.
func (c *cluster) newNode(name string) (node, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return node{}, err
	}
	defer listener.Close()
	scheme, _, _ := strings.Cut(c.Stores[0].URL, "://")
	return node{Name: name, URL: scheme + "://" + listener.Addr().String()}, nil
}

// startNode spawns a node, and waits until it is ready. A new member is not, until it has been added.
func (c *cluster) startNode(ctx context.Context, n node, args ...string) error {
	if _, err := c.spawnNode(ctx, n, args...); err != nil {
		return err
	}
	if !isStore(n.Name) && !eventually(time.Minute, func() bool { return c.ready(n) }) {
		return fmt.Errorf("%s never became ready", n.Name)
	}
	return nil
}
