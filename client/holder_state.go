package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

const (
	holderFile   = "holder.json"
	holderFormat = 1
	// Unloads wait for holder.json, so a full disk would stay full without reserveFile.
	reserveFile, reserveSize = "holder.reserve", 256 << 10
	// saveSeenEvery is the most between the syncs that only guard against a rewound store.
	saveSeenEvery = time.Minute
)

// holderState ties a disk to one server of one store, and remembers restores.
type holderState struct {
	Format   int    `json:"format"`
	Identity string `json:"identity"`
	Server   string `json:"server"`
	// Engine says that a real engine has used the folder, so that no stub starts in its place.
	Engine bool `json:"engine,omitempty"`
	// Epoch is the store's as of the last comparison with the listing.
	Epoch   *uint64  `json:"epoch"`
	Orphans []uint64 `json:"orphans,omitempty"`
	// Blank says that this file may have replaced one that named orphans. It holds
	// until the store says that it knows of none, or an operator releases them.
	Blank bool `json:"blank,omitempty"`
	// Substitute says that the server had another folder before this one. The store knows what
	// that one keeps, but a restore may forget it, and so makes this file Blank again.
	Substitute bool `json:"substitute,omitempty"`
	// Rewound says that the store may give the orphans' ids to other segments,
	// so that they must not be listed again.
	Rewound bool     `json:"rewound,omitempty"`
	Seen    sighting `json:"seen,omitzero"`
	// Summary is the store's last. It is whole only if it was saved as the holder stopped.
	Summary holdings.Summary `json:"summary,omitzero"`
	// Committed are the last replicas that versions were known to list.
	Committed []uint64 `json:"committed,omitempty"`
	// Unfinished are the replicas whose last unload failed.
	Unfinished []uint64 `json:"unfinished,omitempty"`
	// Parting describes those of them that the store had given up.
	Parting []SegmentInfo `json:"parting,omitempty"`
	// Fates may be absent: the last release ignores it, and leaves it out.
	Fates *savedFates `json:"fates,omitempty"`
}

// sighting is the latest version known to have listed a replica on this server, or to have begun a term that ordered one.
type sighting struct {
	Term    string `json:"term"` // The Text of that term's offer.
	Version uint64 `json:"version"`
}

func openHolderState(cfg HolderConfig) (holderState, error) {
	_, isStub := cfg.Storage.(interface{ MakesUpRows() })
	state := holderState{Format: holderFormat, Identity: cfg.Identity, Server: cfg.Name, Engine: !isStub, Blank: true}
	path := filepath.Join(cfg.Dir, holderFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(cfg.Dir, 0o750); err != nil {
			return state, err
		}
		return state, state.save(cfg.Dir)
	} else if err != nil {
		return state, err
	}
	var saved holderState
	switch _, err := durable.Unseal(data, &saved); {
	case err != nil:
		return state, fmt.Errorf("%s is damaged (%w); if the folder is this server's, delete that file", path, err)
	case saved.Format != holderFormat:
		return state, fmt.Errorf("%s has format %d, and this build reads format %d", path, saved.Format, holderFormat)
	case saved.Identity != cfg.Identity || saved.Server != cfg.Name:
		// Ids mean something only within one store.
		return state, fmt.Errorf("%s belongs to server %q of store %q", cfg.Dir, saved.Server, saved.Identity)
	case state.Engine && !saved.Engine:
		saved.Engine = true
		// A full disk must not keep the server from starting. The next save has the mark too.
		_ = saved.save(cfg.Dir)
	}
	return saved, nil
}

func (s *holderState) save(dir string) error {
	text, err := durable.Seal(s)
	if err != nil {
		return err
	}
	write := func() error {
		return durable.Replace(filepath.Join(dir, holderFile), 0o600, func(w io.Writer) error {
			_, err := w.Write(append(text, '\n'))
			return err
		})
	}
	if !s.Engine { // A stub's unloads free nothing.
		return write()
	}
	return durable.Reserve{Path: filepath.Join(dir, reserveFile), Size: max(reserveSize, 2*int64(len(text)))}.Spend(write)
}

// forgetful reports whether the session's store may have forgotten changes. A
// restored one says so by its epoch. One whose members were rewound shows it by
// a term that is no later than a version which another term made.
func (h *Holder) forgetful() (restored, rewound bool) {
	offer := h.session.offer
	restored = h.state.Epoch == nil || *h.state.Epoch != offer.Epoch
	return restored, !restored && offer.Text != h.seen.Term && offer.Term <= h.seen.Version
}

// noteVersion remembers a version that the session's term has made.
func (h *Holder) noteVersion(version uint64) {
	if restored, rewound := h.forgetful(); !restored && !rewound && version > h.seen.Version {
		h.seen = sighting{h.session.offer.Text, version}
	}
}

// settleEpoch reports whether unloading is allowed in the current session.
//
// What a forgetful store does not list may be all that is left of a change. So
// whatever its first comparison releases becomes an orphan, and nothing is
// unloaded until that is on disk.
func (h *Holder) settleEpoch() bool {
	next := h.state
	next.Seen = h.seen
	next.Summary = holdings.Summary{Version: h.summary.Version} // A crash forgets the releases that follow.
	if restored, rewound := h.forgetful(); restored || rewound {
		unseen := h.unseen()
		if !h.session.verified && len(h.ledger.held)+len(unseen) > 0 {
			return false
		}
		h.ledger.orphanReleased()
		h.ledger.claim(unseen)
		h.rewound = h.rewound || rewound
		if n := len(h.ledger.orphans); rewound {
			h.cfg.Logger.Error("the store has lost changes that it once made; keeping the replicas that it does not list",
				"had_version", h.seen.Version, "term", h.session.offer.Term, "orphans", n)
		} else if n > 0 {
			h.cfg.Logger.Warn("the store was restored; keeping the replicas that it does not list", "orphans", n)
		}
		next.Blank = next.Blank || next.Substitute
		next.Epoch, next.Seen = new(h.session.offer.Epoch), sighting{}
	} else if h.orphansSaved() && (h.sightingsSaved() || time.Since(h.savedAt) < h.saveAfter) {
		if h.fatesDue() {
			h.saveInPassing(next)
		}
		return h.isWritten()
	}
	h.save(next)
	return false
}

func (h *Holder) sightingsSaved() bool {
	return h.seen == h.state.Seen && slices.Equal(h.ledger.committed, h.state.Committed)
}

func (h *Holder) orphansSaved() bool {
	return len(h.state.Orphans) == len(h.ledger.orphans)+len(h.ledger.claimed) &&
		!slices.ContainsFunc(h.state.Orphans, func(id uint64) bool { return !h.ledger.isUnadopted(id) })
}

// offerOrphans names those of ids that are orphans, so that the store can give their ids to segments that are
// added again. It names the claimed ones too, since the store adopts only those that it has heard of in this session.
//
// Only what the storage has can be described. So all are offered as a session is verified,
// and each again when it is found or loaded.
func (h *Holder) offerOrphans(ids []uint64) {
	if h.session == nil || !h.session.verified || h.rewound {
		return
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !h.ledger.isUnadopted(id) })
	if len(ids) > 0 {
		h.describe(holdings.Orphans, ids, func() {})
	}
}
