package main

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"strings"
	"time"
)

// listens reports whether a node's process runs.
func listens(n node) bool {
	_, address, _ := strings.Cut(n.URL, "://")
	conn, err := net.DialTimeout("tcp", address, time.Minute)
	return err == nil && conn.Close() == nil
}

// killUntil is [cluster.inject] for a kill that lasts until ctx ends, if that is later than planned.
func (c *cluster) killUntil(ctx context.Context, p planned, r *record) error {
	time.Sleep(p.at - c.now())
	return c.injectBy(func(kind, target string, lasts time.Duration) error {
		fault := exec.Command(c.binary, "lab", "fault", "--dir", c.dir, kind, target, "--for", "10m")
		if err := fault.Start(); err != nil {
			return err
		}
		n := c.resolve(target)
		stopped := eventually(time.Minute, func() bool { return !listens(n) })
		time.Sleep(lasts)
		<-ctx.Done()
		err := fault.Process.Signal(os.Interrupt)
		_ = fault.Wait() // It fails for having been interrupted.
		if !stopped || !eventually(time.Minute, func() bool { return listens(n) }) {
			err = errors.Join(err, errors.New(target+" was not stopped and started again"))
		}
		return err
	}, p, r)
}
