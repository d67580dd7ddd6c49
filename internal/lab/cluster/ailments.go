package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
)

// An ailment leaves a node running and in reach, but slow. Each returns its cure, which is never nil.

const (
	// starvedRun is how long a starved node runs between two stops.
	starvedRun = 10 * time.Millisecond
	delayStep  = 50 * time.Millisecond
)

func nothingToCure() error { return nil }

// Delay makes all that a member answers later by d, on top of any earlier delay. It needs [Options].Fronts.
// For a router it delays all that comes from the store, and needs [Options].Links too.
// The delay takes d to build up, as a queue would. A sudden one would pass for silence, which raft notices by itself.
func (n *Node) Delay(d time.Duration) (cure func() error, err error) {
	var line *delayer
	switch {
	case n.front != nil:
		line = &n.front.delayer
	case n.link != nil && n.cluster.opts.Fronts:
		line = &n.link.delayer
	default:
		return nothingToCure, errors.New("only a member or a router can be delayed, in a cluster started for a drill that does so")
	}
	for left := d; left > 0; left -= delayStep {
		line.delay.Add(int64(min(left, delayStep)))
		time.Sleep(delayStep)
	}
	return func() error {
		line.delay.Add(-int64(d))
		return nil
	}, nil
}

// Starve stops the node for d, lets it run for a moment, and so on.
func (n *Node) Starve(d time.Duration) (cure func() error, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var starving errgroup.Group
	starving.Go(func() (err error) {
		for ; ctx.Err() == nil; backoff.Sleep(ctx, starvedRun) {
			err = errors.Join(err, n.hold(Pause, 1))
			backoff.Sleep(ctx, d)
			err = errors.Join(err, n.hold(Pause, -1))
		}
		return err
	})
	return func() error {
		cancel()
		return starving.Wait()
	}, nil
}

// SlowDisk adds d to each sync of the node's present process. It needs strace, and the right to trace.
func (n *Node) SlowDisk(d time.Duration) (cure func() error, err error) {
	const syncs = "fsync,fdatasync"
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "trace="+syncs,
		"-e", fmt.Sprintf("inject=%s:delay_enter=%d", syncs, d.Microseconds()), "-p", strconv.Itoa(n.PID()))
	says, err := tracer.StderrPipe()
	if err == nil {
		err = tracer.Start()
	}
	if err != nil {
		return nothingToCure, fmt.Errorf("slow the disk of %s: %w", n.Name, err)
	}
	first, _ := bufio.NewReader(says).ReadString('\n') // Whatever is not the word below is an error.
	if !strings.Contains(first, "attached") {
		err = fmt.Errorf("slow the disk of %s: %s", n.Name, strings.TrimSpace(first))
	}
	go func() { _, _ = io.Copy(io.Discard, says) }()
	return func() error {
		_ = tracer.Process.Signal(os.Interrupt) // It has ended already if the node has.
		_ = tracer.Wait()                       // It reports that signal.
		return nil
	}, err
}
