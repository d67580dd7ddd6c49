package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// EpochLimit is above every epoch, so that JavaScript reads each version exactly.
const EpochLimit = 1 << 53

// Joining is what [Offline.Join] gives up.
type Joining struct {
	Epoch uint64 `json:"epoch"`
	// LastVersion is the highest in the member's log or seed. It is zero if there is nothing to give up.
	LastVersion uint64 `json:"last_version"`
}

// Join moves the member to the epoch of a restore that was made on another, and sets its log aside.
// The operator must repeat the member's last version as discard, so that no change is given up unseen.
// A refusal for want of that comes with the version. An inspection stops short of the move.
func (o *Offline) Join(ctx context.Context, epoch, discard uint64) (*Joining, error) {
	if epoch == o.folder.read().Epoch {
		return &Joining{Epoch: epoch}, nil
	}
	last, err := o.lastVersion(ctx)
	if err != nil {
		return nil, fmt.Errorf("cannot tell what %s would give up: %w. To give it up unseen, rename %s", o.Name, err, o.folder.dir)
	}
	joining := &Joining{epoch, last}
	switch {
	case epoch <= last || epoch >= EpochLimit:
		return nil, fmt.Errorf("%d is no epoch that can follow %s's last version, %d. If the restore did print it, run the restore again with --above %[3]d", epoch, o.Name, last)
	case last != 0 && discard != last:
		return joining, fmt.Errorf("%s has changes up to version %d. Joining undoes those after the version that the restore said it keeps. To join, add --discard %[2]d", o.Name, last)
	case o.folder.inspected:
		return joining, nil
	}
	return joining, o.folder.enter(epoch, founding{}, nil)
}

func (o *Offline) lastVersion(ctx context.Context) (uint64, error) {
	seed, _ := o.OwnSeed()
	head, err := o.LogHead(ctx)
	return max(seed.From.Version, head), err
}

// aloneTimeout is how long etcd, once it has loaded a copy of a log, may take to answer.
const aloneTimeout = time.Minute

// LogHead returns the last version in the folder's last log, or zero if it has none.
func (o *Offline) LogHead(ctx context.Context) (last uint64, _ error) {
	name, end, err := o.folder.lastLog()
	if err != nil || end.Log.blank() || !o.folder.has(name) { // One that was set aside may have been deleted.
		return 0, err
	}
	_, err = o.readCopy(ctx, func(log *changelog.Log) error {
		ctx, cancel := context.WithTimeout(ctx, aloneTimeout)
		defer cancel()
		head, err := log.Head(ctx)
		last = max(head.Version, end.Epoch)
		return err
	})
	if errors.Is(err, changelog.ErrNoLog) { // Its epoch had an election, and no placement yet.
		err = nil
	}
	return last, err
}
