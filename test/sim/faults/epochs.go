package faults

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/world"
)

// restore loses every member's disk some time after a backup.
func (n *nemesis) restore() {
	n.withStore(func(leader *world.Member) {
		saved, err := leader.Backup()
		if n.hold(); err != nil || !n.stopStore() {
			return
		}
		for _, m := range n.Members {
			m.Wipe()
		}
		n.startEpoch(leader, func() (*backup.Report, error) { return leader.Restore(saved, backup.Options{}) })
	})
}

// recover loses the disks of all members but one.
func (n *nemesis) recover() {
	n.withStore(func(*world.Member) {
		if !n.stopStore() {
			return
		}
		survivor := pick(n, n.Members)
		var lost []string
		for _, m := range n.Members {
			if m != survivor {
				m.Wipe()
				lost = append(lost, m.Name)
			}
		}
		n.startEpoch(survivor, func() (*backup.Report, error) { return survivor.Recover(backup.Options{Lost: lost}) })
	})
}

// stopStore kills every member, if the first router has all that anyone has heard of. The next epoch must then lose nothing.
func (n *nemesis) stopStore() bool {
	member := func(host string) bool {
		return slices.ContainsFunc(n.Members, func(m *world.Member) bool { return m.Name == host })
	}
	witness := n.Routers[0]
	defer n.Net.Cut(func(from, to string) bool { return member(from) && !member(to) && to != witness.Name })()
	time.Sleep(500 * time.Millisecond)
	if witness.Version() < n.Model.Head() {
		return false
	}
	for _, m := range n.Members {
		m.Kill()
	}
	return true
}

// startEpoch repeats a command that is refused, as it may be while a router is cut off.
func (n *nemesis) startEpoch(first *world.Member, command func() (*backup.Report, error)) {
	_, err := command()
	for end := time.Now().Add(time.Minute); err != nil && time.Now().Before(end); _, err = command() {
		time.Sleep(5 * time.Second)
	}
	testkit.Check(err)
	first.Start()
	for _, m := range n.Members {
		m.Start()
	}
	n.awaitMembers()
}
