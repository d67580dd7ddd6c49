package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A restore starts a new log, so no version before it can be rebuilt. A run with restores has a simpler workload:
// each segment of the ledger is added once under a new name, and some are dropped.
const ledger = "ledger"

// restore spans from its backup until the members had started again.
type restore struct {
	span
	Whole  bool   // it could roll forward from routers that had followed to the end
	Report string // as printed with --json
}

// runLedger takes turns at restoring the store, and growing it to five members and back.
func runLedger(cfg config) (*record, error) {
	rng := rand.New(rand.NewPCG(cfg.seed, 0))
	r := &record{Ledger: true}
	for n := range servers {
		r.Placement = append(r.Placement, line{key: key{ledger, fmt.Sprint("first-", n)}, Replicas: []string{serverName(n)}})
	}
	cluster, err := startCluster(cfg, r.Placement)
	if err != nil {
		return nil, err
	}
	defer cluster.stop()
	c := &clients{cluster: cluster, record: r}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	client := func(step func(*rand.Rand)) {
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		group.Go(func() { every(ctx, own, 2*cfg.gap, func() { step(own) }) })
	}
	for range owners {
		var mine []line
		client(func(rng *rand.Rand) { mine = c.enter(rng, mine) })
	}
	for _, router := range c.Routers {
		r.Routers = append(r.Routers, router.Name)
		client(func(*rand.Rand) { c.ask(router, false, query{Table: ledger, AllowPartial: true}) })
	}
	for round := 0; err == nil && c.now() < cfg.duration; round++ {
		if round%2 == 0 {
			err = c.restore(rng, (round/2+int(cfg.seed%3))%3)
		} else {
			err = c.regroup(rng)
		}
		time.Sleep(3 * time.Second)
	}
	cancel()
	group.Wait()
	c.attempts.Wait()
	if err != nil {
		return nil, err
	}
	r.Healed = c.now()
	for _, member := range c.Stores {
		all, err := c.read(member, ledger, 0)
		if err != nil {
			return nil, err
		}
		r.Reads = append(r.Reads, all)
	}
	for _, router := range c.Routers {
		c.ask(router, false, query{Table: ledger, AllowPartial: true, MinVersion: r.Reads[0].Version, Timeout: 20_000})
	}
	return r, nil
}

// enter adds a segment, or drops one of the writer's own, and returns those that are left.
func (c *clients) enter(rng *rand.Rand, mine []line) []line {
	if len(mine) > 100 && rng.IntN(4) == 0 {
		c.discard(rng, mine[0])
		return mine[1:]
	}
	l := c.novel(rng, ledger, 2)
	if c.do(rng, op{Op: "add", line: l}) {
		return append(mine, l)
	}
	return mine
}

// restore takes a backup, lets it grow old, stops the store and restores it. In mode 1 every router is cut off
// first, and in mode 2 the operator declines to roll forward.
func (c *clients) restore(rng *rand.Rand, mode int) error {
	file := filepath.Join(c.dir, fmt.Sprint("backup-", c.ids.Add(1)))
	done := &restore{span: span{From: c.now()}, Whole: mode == 0}
	if _, err := c.operator("backup", file, "--dir", c.dir); err != nil {
		return err
	}
	stop, restored := c.now()+4*time.Second, rng.IntN(len(c.Stores))
	// On a slow machine the commands outlast these times, and they need the members stopped.
	restoring, finish := context.WithCancel(context.Background())
	faults := make(chan error, len(c.Stores)+1)
	for n := range c.Stores {
		kill := planned{stop, 9 * time.Second, "kill", fmt.Sprint("store:", n)}
		if n == restored {
			kill.lasts = 7 * time.Second
		}
		go func() { faults <- c.killUntil(restoring, kill, c.record) }()
	}
	var plan []planned
	if mode == 1 {
		for n := range c.Routers {
			plan = append(plan, planned{stop - 3*time.Second, 8 * time.Second, "cut", fmt.Sprint("router:", n)})
		}
	}
	go func() { faults <- c.injectFaults(plan, c.record) }()
	time.Sleep(stop + 2*time.Second - c.now())
	eventually(time.Minute, func() bool { return !slices.ContainsFunc(c.Stores, listens) }) // If one still does, the restore says so.
	report, err := c.discarding("restore", file, "--json", "--dir", filepath.Join(c.dir, "data", c.Stores[restored].Name),
		fmt.Sprint("--no-roll-forward=", mode == 2), fmt.Sprint("--above=", max(c.record.Base, c.newest.Load(), c.epoch.Load())))
	if err == nil {
		err = c.join(report)
	}
	finish()
	for range cap(faults) {
		err = errors.Join(err, <-faults)
	}
	done.To, done.Report = c.now(), string(report)
	keep(c.record, &c.record.Restores, done)
	return err
}

// discarding runs a command, and again with the version that its refusal says to give up.
func (c *clients) discarding(command ...string) ([]byte, error) {
	out, err := c.operator(command...)
	if advice := discardAdvice.FindString(fmt.Sprint(err)); advice != "" {
		return c.operator(append(command, strings.Fields(advice)...)...)
	}
	return out, err
}

// join gives every member the epoch in a restore's report. One that has a log refuses until its last version is repeated.
func (c *clients) join(report []byte) error {
	var restored struct{ Epoch int64 }
	if err := json.Unmarshal(report, &restored); err != nil {
		return err
	}
	c.epoch.Store(restored.Epoch)
	var joins sync.WaitGroup
	failures := make([]error, len(c.Stores))
	for i, member := range c.Stores {
		joins.Go(func() {
			_, failures[i] = c.discarding("restore", fmt.Sprint("--join=", restored.Epoch), "--dir", filepath.Join(c.dir, "data", member.Name))
		})
	}
	joins.Wait()
	return errors.Join(failures...)
}

var discardAdvice = regexp.MustCompile(`--discard \d+`)

// regroup adds two members, kills the leader, and removes them again. It ends by killing all the rest, so that
// only what they have on disk is left.
func (c *clients) regroup(rng *rand.Rand) error {
	output, err := c.operator("member", "list", "--json", "--dir", c.dir)
	if err != nil {
		return err
	}
	var list []struct {
		Name, URL string
		Peer      string `json:"peer_url"`
	}
	if err := json.Unmarshal(output, &list); err != nil {
		return err
	}
	var members, peers, added []string
	for _, m := range list {
		members, peers = append(members, m.Name+"="+m.URL), append(peers, m.Name+"="+m.Peer)
	}
	ctx, kill := context.WithCancel(context.Background())
	defer kill()
	for range 2 {
		name := fmt.Sprint("store-", c.ids.Add(1))
		member, err := c.newNode(name)
		peer, noPeer := c.newNode(name)
		members, peers, added = append(members, name+"="+member.URL), append(peers, name+"="+peer.URL), append(added, name)
		if err = errors.Join(err, noPeer); err == nil {
			err = c.startNode(ctx, member, "store", "--dir", filepath.Join(c.dir, "data", name), "--members", strings.Join(members, ","), "--peers", strings.Join(peers, ","))
		}
		if err == nil {
			err = c.changeMembers("add", name, "--url", member.URL, "--peer-url", peer.URL)
		}
		if err != nil {
			return err
		}
	}
	if err := c.inject(planned{lasts: 2 * time.Second, kind: pick(rng, []string{"kill", "wipe", "pause"}), target: "store:leader"}, c.record); err != nil {
		return err
	}
	for _, name := range added {
		if err := c.changeMembers("remove", name); err != nil {
			return err
		}
	}
	kill()
	c.record.Regroups++
	return c.inject(planned{lasts: time.Second, kind: "kill", target: "store:all"}, c.record)
}

// changeMembers runs the command again if it fails, as the manual says to.
func (c *clients) changeMembers(args ...string) (err error) {
	eventually(30*time.Second, func() bool {
		_, err = c.operator(append([]string{"member", "--dir", c.dir}, args...)...)
		return err == nil
	})
	return err
}
