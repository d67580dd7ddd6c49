package backup

import (
	"bufio"
	"cmp"
	"fmt"
	"os"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/placement"
)

// base is the placement that a new epoch has, unless a router holds a later one.
type base struct {
	Backup
	past lineage
	// kept is set if it is an earlier run's seed, and rolledForward if a router gave that.
	kept, rolledForward bool
}

// keep starts from the seed of an earlier run. The router that gave it may be gone, and the seed its last copy.
func (b *base) keep(seed consensus.EarlierSeed) error {
	snapshot, err := readSeed(seed.Path)
	if err != nil {
		return fmt.Errorf("the placement of an earlier run: %w. To do without it, give --no-roll-forward", err)
	}
	// An earlier release noted no position. Its epoch's own version keeps routers that are behind from passing for later.
	at := seed.From
	at.Version = cmp.Or(at.Version, snapshot.Version())
	b.Snapshot, b.Version = snapshot.WithVersion(at.Version), at.Version
	b.past = lineageAt(at)
	b.kept, b.rolledForward = true, seed.RolledForward
	return nil
}

func readSeed(path string) (*placement.Snapshot, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return placement.Read(bufio.NewReader(file), nil)
}
