package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

var errNoCuts = errors.New("this cluster cannot cut traffic: start it with --faults")

// Cut silently drops the node's traffic of the given classes (see package
// link), or to the given host:port addresses, on top of any earlier cuts. The
// cut outlives a restart of the node.
func (n *Node) Cut(classes ...string) error {
	return n.editCuts(func(cuts map[string]int) {
		for _, class := range classes {
			cuts[class]++
		}
	})
}

// Heal ends all of the node's cuts.
func (n *Node) Heal() error {
	return n.editCuts(func(cuts map[string]int) { clear(cuts) })
}

// sever is one cut, and what ends it.
func (n *Node) sever(class string) (undo func() error, err error) {
	return func() error { return n.uncut(class) }, n.Cut(class)
}

func (n *Node) severLeader(ctx context.Context) (undo func() error, err error) {
	leader, err := n.cluster.Leader(ctx)
	if err != nil {
		return nothingToCure, err
	}
	_, address, _ := strings.Cut(leader.URL, "://")
	return n.sever(address)
}

// uncut ends one cut of a class, leaving any other that overlaps it.
func (n *Node) uncut(class string) error {
	return n.editCuts(func(cuts map[string]int) {
		if cuts[class]--; cuts[class] <= 0 {
			delete(cuts, class)
		}
	})
}

func (n *Node) editCuts(edit func(map[string]int)) error {
	if !n.cluster.opts.Faults {
		return errNoCuts
	}
	if n.Role == Balancer || n.Role == Engine {
		return fmt.Errorf("%s cannot be cut off: pause it", n.Name)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.holds.cuts == nil {
		n.holds.cuts = map[string]int{}
	}
	edit(n.holds.cuts)
	if err := writeJSON(n.cutFile(), slices.AppendSeq([]string{}, maps.Keys(n.holds.cuts)), 0o600); err != nil {
		return err
	}
	n.signal(syscall.SIGUSR1)
	return nil
}

func (n *Node) cutFile() string { return filepath.Join(n.cluster.opts.Dir, cutsDir, n.file+".json") }
