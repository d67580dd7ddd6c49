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

// runLedger takes turns at restoring the store, and growing it to five members and back. Or it runs the trials of custody.
func runLedger(cfg config) (*record, error) {
	rng := rand.New(rand.NewPCG(cfg.seed, 0))
	r := &record{Ledger: true, Custody: cfg.custody}
	if cfg.custody { // The log is short, so that late repeats meet a trimmed one.
		cfg.chores, cfg.nodeFlags = false, append(cfg.nodeFlags, fmt.Sprint("store=--grace=", custodyGrace), "store=--log-keep=2000")
	}
	for n := range servers {
		r.Placement = append(r.Placement, line{key: key{ledger, fmt.Sprint("first-", n)}, Replicas: []string{serverName(n)}})
	}
	cluster, err := startCluster(cfg, r.Placement)
	if err != nil {
		return nil, err
	}
	defer cluster.stop()
	life, end := context.WithCancel(context.Background())
	defer end()
	var far link
	if cfg.custody {
		if err := cluster.addRouter(life, farRouter, &far); err != nil {
			return nil, err
		}
	}
	r.Began = cluster.began.Sub(started)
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
	if cfg.custody {
		client(c.repeatLate)
		client(c.takeCensus)
		err = c.runCustody(life, rng, cfg, &far)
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

// repeatLate sends any earlier change of the ledger again, with its first id and base.
func (c *clients) repeatLate(rng *rand.Rand) {
	c.record.mu.Lock()
	writes := c.record.Writes
	c.record.mu.Unlock()
	if len(writes) == 0 {
		return
	}
	if w := pick(rng, writes); w.Change.Ops[0].Table == ledger {
		c.try(rng, w, time.Second)
	}
}

// census is the size of the ledger at one version, by a member's account.
type census struct {
	Version, Rows int64
	Segments      int
}

// takeCensus reads the version that a router has just answered on, while the log still has it.
func (c *clients) takeCensus(rng *rand.Rand) {
	x := c.ask(pick(rng, c.Routers), false, query{Table: ledger, AllowPartial: true})
	if x.HTTP != 200 || x.Answer.Version == nil {
		return
	}
	if r, err := c.read(pick(rng, c.Stores), ledger, *x.Answer.Version); err == nil {
		counted := census{Version: r.Version, Segments: len(r.Lines)}
		for _, l := range r.Lines {
			counted.Rows += l.Rows
		}
		keep(c.record, &c.record.Censuses, counted)
	}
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
		for _, router := range c.Routers {
			if router.Name != farRouter {
				plan = append(plan, planned{stop - 3*time.Second, 8 * time.Second, "cut", router.Name})
			}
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

// noteEpoch reads the report of a restore or a recovery.
func (c *clients) noteEpoch(report []byte) error {
	var restored struct{ Epoch int64 }
	err := json.Unmarshal(report, &restored)
	c.epoch.Store(restored.Epoch)
	return err
}

// join gives every member the epoch in a restore's report. One that has a log refuses until its last version is repeated.
func (c *clients) join(report []byte) error {
	if err := c.noteEpoch(report); err != nil {
		return err
	}
	var joins sync.WaitGroup
	failures := make([]error, len(c.Stores))
	for i, member := range c.Stores {
		joins.Go(func() {
			_, failures[i] = c.discarding("restore", fmt.Sprint("--join=", c.epoch.Load()), "--dir", filepath.Join(c.dir, "data", member.Name))
		})
	}
	joins.Wait()
	return errors.Join(failures...)
}

var discardAdvice = regexp.MustCompile(`--discard \d+`)

// regroup adds two members, kills the leader, and removes them again. It ends by killing all the rest, so that
// only what they have on disk is left.
func (c *clients) regroup(rng *rand.Rand) error {
	list, err := c.members()
	if err != nil {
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

type member struct {
	Name, URL string
	Peer      string `json:"peer_url"`
}

func (c *cluster) members() (list []member, err error) {
	output, err := c.operator("member", "list", "--json", "--dir", c.dir)
	if err == nil {
		err = json.Unmarshal(output, &list)
	}
	return list, err
}

// changeMembers runs the command again if it fails, as the manual says to.
func (c *clients) changeMembers(args ...string) (err error) {
	eventually(30*time.Second, func() bool {
		_, err = c.operator(append([]string{"member", "--dir", c.dir}, args...)...)
		return err == nil
	})
	return err
}
