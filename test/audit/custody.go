package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	// custodyGrace is longer than blind, so that an unload which is wrongly allowed has no excuse.
	custodyGrace = 6 * time.Second
	benches      = 14 // trials at once
	farRouter    = "router-far"
)

// runCustody runs trials, while members and routers have one fault after another. In its last third the
// store is recovered and then restored. That comes late, since no roll call follows, so drains are then refused more readily.
func (c *clients) runCustody(life context.Context, rng *rand.Rand, cfg config, far *link) error {
	e := startEngines(c.record)
	context.AfterFunc(life, e.Close)
	var group sync.WaitGroup
	var failures []error
	until := func(end time.Duration, step func(*rand.Rand) error) {
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		group.Go(func() {
			var err error
			for err == nil && c.now() < end {
				err = step(own)
			}
			keep(c.record, &failures, err)
		})
	}
	for n := range benches {
		b := &bench{clients: c, engines: e}
		for i := range b.servers {
			var err error
			if b.servers[i], err = c.newSidecar(life, fmt.Sprintf("bench-%d-%c", n, 'a'+i), e); err != nil {
				return err
			}
		}
		until(cfg.duration, b.runTrial)
	}
	late := cfg.duration * 2 / 3
	until(late, func(rng *rand.Rand) error {
		nap(rng, 6*time.Second)
		kind := pick(rng, []string{"kill", "wipe", "rewind", "pause", "cut", "starve"})
		return c.inject(planned{lasts: 3 * time.Second, kind: kind, target: pick(rng, c.Routers[:cfg.routers]).Name}, c.record)
	})
	until(late, func(rng *rand.Rand) error {
		time.Sleep(6 * time.Second)
		p := planned{lasts: pick(rng, []time.Duration{3 * time.Second, 12 * time.Second}), kind: pick(rng, []string{deaf, mute})}
		return c.recordFault(p, c.Routers[cfg.routers:], c.record, func() error { far.cut(p.kind, p.lasts); return nil })
	})
	err := c.troubleMembers(rng, late)
	if err == nil {
		err = c.recoverStore()
	}
	if err == nil {
		err = c.restore(rng, int(cfg.seed%3))
	}
	group.Wait()
	return errors.Join(append(failures, err)...)
}

// troubleMembers leaves over a grace period between faults, since each election starts that again.
func (c *clients) troubleMembers(rng *rand.Rand, end time.Duration) (err error) {
	kinds := []string{"kill", "wipe", "rewind", "pause", "cut", "starve", "shun"}
	for order, n := rng.Perm(len(kinds)), 0; err == nil && c.now() < end; n++ {
		time.Sleep(custodyGrace + 2*time.Second)
		leader := c.leader()
		p := planned{lasts: 3 * time.Second, kind: kinds[order[n%len(kinds)]], target: leader.Name}
		if p.kind == "shun" {
			err = c.recordFault(p, []node{leader}, c.record, func() error { return c.shun(leader, p.lasts) })
		} else {
			err = c.inject(p, c.record)
		}
	}
	return err
}

// recoverStore loses two members' disks, and recovers the store from the leader's. That has every
// acknowledged change, so the record gets no restore that could excuse a loss.
func (c *clients) recoverStore() error {
	leader := c.leader()
	var plan []planned
	var lost, routers []string
	for _, member := range c.Stores {
		if member == leader {
			plan = append(plan, planned{c.now() + time.Second, 7 * time.Second, "kill", member.Name})
		} else {
			plan, lost = append(plan, planned{c.now(), 8 * time.Second, "wipe", member.Name}), append(lost, member.Name)
		}
	}
	for _, router := range c.Routers {
		routers = append(routers, router.URL)
	}
	faults := make(chan error, 1)
	go func() { faults <- c.injectFaults(plan, c.record) }()
	time.Sleep(2 * time.Second)
	report, err := c.operator("recover", "--json", "--dir", filepath.Join(c.dir, "data", leader.Name),
		"--lost", strings.Join(lost, ","), "--routers", strings.Join(routers, ","), fmt.Sprint("--above=", c.newest.Load()))
	if err == nil {
		err = c.noteEpoch(report)
	}
	c.record.Recoveries++
	return errors.Join(err, <-faults)
}
