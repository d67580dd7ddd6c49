package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// loss is a version that something in sight has, and the new epoch lacks.
type loss struct {
	version uint64
	says    string // Who has it, and how to keep it.
}

// routersLoss returns the highest version that a router has served, and the placement kept is not known to include.
// Why that router's placement was not taken makes no difference.
func routersLoss(routers []nodeStatus, kept lineage) (worst loss) {
	for _, router := range routers {
		if (router.Version > kept.head || kept.partedFrom(router.mark())) && router.Version > worst.version {
			worst = loss{router.Version, fmt.Sprintf("Router %q has served version %d, but cannot hand that over whole, as when it has only some tables, "+
				"has restarted or was ejected: to keep those changes, name a router that can in --routers.", router.Name, router.Version)}
		}
	}
	return worst
}

// logLoss is what a restore gives up with the log in its own folder.
func logLoss(member string, head, kept uint64) loss {
	if head <= kept {
		return loss{}
	}
	return loss{head, fmt.Sprintf("The log of %s has changes up to version %d: to keep them, run `tidemark recover` instead.", member, head)}
}

// checkNamed fails unless the operator has repeated the highest version lost, so that no change is given up unseen.
// With orLater, a later one will do.
func checkNamed(discard uint64, orLater bool, kept uint64, losses ...loss) error {
	highest := slices.MaxFunc(losses, func(a, b loss) int { return cmp.Compare(a.version, b.version) }).version
	if highest == 0 || discard == highest || orLater && discard > highest {
		return nil
	}
	var said []string
	for _, l := range losses {
		if l.version > 0 {
			said = append(said, l.says)
		}
	}
	return fmt.Errorf("keeping version %d would undo changes. %s To undo them, add --discard %d", kept, strings.Join(said, " "), highest)
}
