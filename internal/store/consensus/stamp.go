package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// The files in a member's folder that hold one stamp each.
const (
	servedFile   = "served"   // When it was last known to be part of a quorum.
	restoredFile = "restored" // When its epoch was restored, until that epoch has a log.
)

const longAgo = bootclock.Instant(math.MinInt64 / 2)

// dateJitter is how far a date may step back without counting as wrong.
const dateJitter = time.Second

// stamp is when something happened. The zero stamp is never.
type stamp struct {
	at bootclock.Instant
	dating
}

// dating is what is known of a stamp beside its time on the boot clock.
type dating struct {
	// Exact is false if that time is only a bound, as when the stamp was made on another boot.
	Exact bool `json:"exact,omitempty"`
	// Date is in Unix milliseconds, by the machine that made the stamp. It is zero if unknown.
	Date int64 `json:"date,omitempty"`
	// ahead is how far the date of the member that reported the stamp is ahead of this one's, in milliseconds.
	ahead int64
}

// inOwnDate dates the stamp by this machine, as if the two machines' dates had always differed as they do now.
func (s stamp) inOwnDate() stamp {
	if s.Date != 0 {
		s.Date, s.ahead = s.Date-s.ahead, 0
	}
	return s
}

func stampNow() stamp {
	return stamp{bootclock.Now(), dating{Exact: true, Date: time.Now().UnixMilli()}}
}

// age goes by the date if it must. A date that has gone back leaves that in doubt, and counts as long ago.
func (s stamp) age() time.Duration {
	if s.Exact {
		return bootclock.Now().Sub(s.at)
	}
	return time.Since(time.UnixMilli(s.Date)).Abs()
}

// String gives every stamp the same length, so that one can overwrite another.
func (s stamp) String() string {
	return fmt.Sprintf("%020d %-40s %020d %-5t", s.at, bootclock.Boot(), s.Date, s.Exact)
}

// parseStamp takes a stamp that is damaged, or from another boot, to be at bound.
func parseStamp(text []byte, bound bootclock.Instant) stamp {
	s, boot := stamp{dating: dating{Exact: true}}, ""
	// Earlier releases wrote only the first two fields.
	fields, _ := fmt.Sscanf(string(text), "%d %s %d %t", &s.at, &boot, &s.Date, &s.Exact)
	if fields < 2 || s.at != 0 && boot != bootclock.Boot() {
		s.at, s.Exact = bound, false
	}
	return s
}

// stamp returns never if the file is absent.
func (f *folder) stamp(name string, bound bootclock.Instant) (stamp, error) {
	text, err := os.ReadFile(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return stamp{}, nil
	}
	return parseStamp(text, bound), err
}

// setStamp overwrites the file in place. Flags may be [os.O_SYNC].
func (f *folder) setStamp(name string, s stamp, flags int) error {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(s.String())
	return errors.Join(err, file.Close())
}

// served returns the latest that the member may have served. If that is now, for
// want of anything better, it is recorded, so that a restore made again comes after it.
func (f *folder) served() (stamp, error) {
	now := bootclock.Now()
	s, err := f.stamp(servedFile, now)
	if err == nil && s.at == now {
		err = f.setStamp(servedFile, s, 0)
	}
	return s, err
}

// restored returns the earliest that the folder's restore may have been made.
// A date that has yet to come was wrong by an unknown amount. That is recorded, since it will not always show.
func (f *folder) restored() (stamp, error) {
	s, err := f.stamp(restoredFile, longAgo)
	if err == nil && time.Until(time.UnixMilli(s.Date)) > dateJitter {
		s.Date = 1
		err = f.setStamp(restoredFile, s, os.O_SYNC)
	}
	return s, err
}
