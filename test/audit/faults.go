package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// Faults come in waves. The calm at the end of each is when the checker demands full service.
const wave = 22 * time.Second

type planned struct {
	at, lasts    time.Duration
	kind, target string
}

// schedule gives each wave one fault that outlasts the 10 s limit, and several short ones over it.
// The first long one cuts off a router, so that even a short run sees stale answers.
func schedule(rng *rand.Rand, cfg config) (plan []planned) {
	sizes := map[string]int{"router": cfg.routers, "server": servers, "store": cfg.stores}
	target := func(role string) string {
		if strings.Contains(role, ":") {
			return role
		}
		return fmt.Sprintf("%s:%d", role, rng.IntN(sizes[role]))
	}
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	kinds := []string{"kill", "wipe", "rewind", "pause", "cut"}
	long := [][2]string{{"cut", "router"}, {"pause", "store:all"}, {"pause", "router"}, {"kill", "store:all"},
		{"cut", "store:leader"}, {"pause", "store:leader"}, {"cut", "server"}, {"wipe", "store"}, {"cut", "store:all"}}
	rng.Shuffle(len(long)-1, func(i, j int) { long[i+1], long[j+1] = long[j+1], long[i+1] })
	for n := range int(cfg.duration / wave) {
		at, l := time.Duration(n)*wave+2*time.Second, long[n%len(long)]
		plan = append(plan, planned{at, 12*time.Second + upTo(2*time.Second), l[0], target(l[1])})
		for range cfg.faults - 1 {
			role := pick(rng, []string{"router", "router", "server", "server", "server", "store", "store:leader"})
			plan = append(plan, planned{at + upTo(10*time.Second), 100*time.Millisecond + upTo(3*time.Second), pick(rng, kinds), target(role)})
		}
	}
	return plan
}

// spareFaults gives one of the spare servers a short fault in each wave.
func spareFaults(rng *rand.Rand, cfg config) (plan []planned) {
	for n := range cfg.duration / wave {
		target := fmt.Sprint("server:", servers+rng.IntN(len(spares)))
		plan = append(plan, planned{n*wave + 5*time.Second, 3 * time.Second, pick(rng, []string{"kill", "wipe", "pause", "cut"}), target})
	}
	return plan
}

// injectFaults runs the plan, and returns once every node is ready again or has been given up on.
func (c *cluster) injectFaults(plan []planned, r *record) error {
	var group sync.WaitGroup
	var damagedMember sync.Mutex
	failures := make([]error, len(plan))
	for i, p := range plan {
		group.Go(func() {
			time.Sleep(p.at - c.now())
			if strings.HasPrefix(p.target, "store") && (p.kind == "wipe" || p.kind == "rewind") {
				// The fault model allows one such member, until it is ready again.
				if damagedMember.TryLock() {
					defer damagedMember.Unlock()
				} else {
					p.kind = "kill"
				}
			}
			failures[i] = c.inject(p, r)
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func (c *cluster) inject(p planned, r *record) error { return c.injectBy(c.labFault, p, r) }

func (c *cluster) injectBy(cause func(kind, target string, lasts time.Duration) error, p planned, r *record) error {
	nodes := c.Stores
	if p.target != "store:all" {
		nodes = []node{c.resolve(p.target)}
		p.target = nodes[0].Name
	}
	return c.recordFault(p, nodes, r, func() error { return cause(p.kind, p.target, p.lasts) })
}

// recordFault has cause make a fault and undo it, and waits for its nodes.
func (c *cluster) recordFault(p planned, nodes []node, r *record, cause func() error) error {
	f := &fault{Kind: p.kind, For: p.lasts}
	f.From = c.now()
	err := cause()
	f.To = c.now()
	for _, n := range nodes {
		f.Nodes = append(f.Nodes, n.Name)
	}
	if eventually(2*time.Minute, func() bool { return !slices.ContainsFunc(nodes, func(n node) bool { return !c.ready(n) }) }) {
		f.Ready = c.now()
	}
	keep(r, &r.Faults, f)
	return err
}

func (c *cluster) labFault(kind, target string, lasts time.Duration) error {
	if output, err := exec.Command(c.binary, "lab", "fault", "--dir", c.dir, kind, target, "--for", lasts.String()).CombinedOutput(); err != nil {
		return fmt.Errorf("lab fault %s %s: %w: %s", kind, target, err, output)
	}
	return nil
}

// resolve names a target's node here, so that the record does not rest on the product's word for who was hit.
func (c *cluster) resolve(target string) node {
	if target == "store:leader" {
		return c.leader()
	}
	name := strings.Replace(target, ":", "-", 1)
	var n int
	if _, err := fmt.Sscanf(target, "server:%d", &n); err == nil {
		name = serverName(n)
	}
	all := slices.Concat(c.Stores, c.Routers, c.Servers)
	return all[slices.IndexFunc(all, func(n node) bool { return n.Name == name })]
}

// leader returns a member that says it leads, or the first if none does at once.
func (c *cluster) leader() node {
	found := make(chan node, len(c.Stores))
	for _, n := range c.Stores {
		go func() {
			status, _, _ := stream[struct{ Leader json.RawMessage }](c, n.URL+"/v1/status")
			if len(status) == 1 && slices.Contains([]string{"true", `"` + n.Name + `"`}, string(status[0].Leader)) {
				found <- n
			}
		}()
	}
	select {
	case n := <-found:
		return n
	case <-time.After(300 * time.Millisecond):
		return c.Stores[0]
	}
}
