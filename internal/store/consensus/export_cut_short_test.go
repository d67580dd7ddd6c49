package consensus

import (
	"errors"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/testkit"
)

// LeaveACandidacy ends a stopped founder's log with the term that it wrote as it stood in the first election.
func LeaveACandidacy(dir string) {
	log := testkit.Must(openRaftLog(filepath.Join(dir, etcdDir)))
	testkit.Check(errors.Join(log.advance(2, log.commit), log.close()))
}

// HasLogged reports whether etcd runs, and has written an entry.
func (m *Member) HasLogged() bool {
	e := m.running()
	return e != nil && testkit.Must(e.entries.LastIndex()) > 0
}

// AsIfKilledInASync leaves a stopped member's record of its length one short, as between a save and its record.
func AsIfKilledInASync(dir string) {
	AsIfKilled(dir)
	dir = filepath.Join(dir, etcdDir)
	testkit.Check(raiseLength(dir, testkit.Must(peekRaftLog(dir)).LastIndex-1))
}
