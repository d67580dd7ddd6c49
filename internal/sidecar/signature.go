package sidecar

// Two sidecars on two machines can be given one engine. The store then counts each copy twice, and lets one of them
// unload the last. All that they share is the engine's list of ids, and only a load can add to that. So each keeps
// a signature there: one more copy of a segment that it holds, under an id that names its store and its server.
//
//	load a segment ─▶ sign, unless the engine is signed ─▶ confirm
//	list ─▶ another server's signature? ─ no ─▶ unload
//
// A signature leaves with its segment, so that no deleted data stays, and another is made.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	// Below spareBit, a signature's id has hashes of the store's identity, the server's name and the segment's id.
	storeBits, serverBits, segmentBits = 26, 24, 12

	// signAgainAfter is the rest after a signature's load has failed, as when its source is gone.
	signAgainAfter = 10 * time.Second
	// signTimeout is the first bound on a signature's load, for which other loads and unloads wait.
	signTimeout = time.Minute
)

// A signedStorage is a storage that unloads nothing from an engine which another server counts on.
type signedStorage struct {
	*storage
	logger *slog.Logger
	// prefix is the part above segmentBits of this server's signatures.
	prefix uint64
	// signature is the id of the one that was last loaded or seen, or 0.
	signature atomic.Uint64

	// turn keeps a segment from being copied while it is unloaded, and guards the fields below.
	turn *semaphore.Weighted
	// failed has the segments that could not be copied, so that others get their turn.
	failed    idSet
	restUntil time.Time
	// timeout doubles each time that it is reached, since only the engine knows how long a load takes.
	timeout time.Duration
}

func newSignedStorage(s *storage, server string, logger *slog.Logger) *signedStorage {
	store := xxh3.HashString(s.identity) % (1 << storeBits)
	prefix := spareBit>>segmentBits | store<<serverBits | xxh3.HashString(server)%(1<<serverBits)
	return &signedStorage{storage: s, logger: logger, prefix: prefix, turn: semaphore.NewWeighted(1), failed: idSet{}, timeout: signTimeout}
}

func (s *signedStorage) signatureOf(segment uint64) uint64 {
	return s.prefix<<segmentBits | segment%(1<<segmentBits)
}

// signaturesIn returns this server's signatures, and those of its store's other servers.
func (s *signedStorage) signaturesIn(listed idSet) (own, others []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id := range listed {
		switch {
		case id>>(segmentBits+serverBits) != s.prefix>>serverBits || s.spares.has(id):
		case id>>segmentBits == s.prefix:
			own = append(own, id)
		default:
			others = append(others, id)
		}
	}
	return own, others
}

// Load implements [client.Storage]. It signs at once, since these replicas' sources have just been read, and may not last.
func (s *signedStorage) Load(ctx context.Context, replicas []client.SegmentInfo) error {
	err := s.storage.Load(ctx, replicas)
	if err == nil {
		s.sign(ctx, func() []client.SegmentInfo { return slices.Clone(replicas) })
	}
	return err
}

// run signs an engine that has replicas and no signature, as after an upgrade, or the unload of the signature's segment.
func (s *signedStorage) run(ctx context.Context) {
	for backoff.Sleep(ctx, listEvery) {
		s.sign(ctx, s.soundReplicas)
	}
}

func (s *signedStorage) soundReplicas() (sound []client.SegmentInfo) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range s.replicas {
		if s.isSound(r) {
			sound = append(sound, r.info)
		}
	}
	return sound
}

func (s *signedStorage) isSigned() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.listed.has(s.signature.Load())
}

// sign copies the smallest of some replicas, unless the engine has a signature. A failure fails
// no load, since an engine may be unable to read a source twice.
func (s *signedStorage) sign(ctx context.Context, candidates func() []client.SegmentInfo) {
	if s.isSigned() || s.turn.Acquire(ctx, 1) != nil {
		return
	}
	defer s.turn.Release(1)
	if time.Now().Before(s.restUntil) {
		return
	}
	// A second copy of a growing segment would be a second consumer of its stream.
	sealed := slices.DeleteFunc(candidates(), func(r client.SegmentInfo) bool { return r.Growing })
	if len(sealed) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	now, err := s.lister.next(ctx)
	if err != nil {
		return // The watcher reports an engine that does not list.
	}
	if own, _ := s.signaturesIn(now.ids); len(own) > 0 {
		s.signature.Store(own[0])
		return
	}

	untried := slices.DeleteFunc(slices.Clone(sealed), func(r client.SegmentInfo) bool { return s.failed.has(r.ID) })
	if len(untried) == 0 {
		clear(s.failed)
		untried = sealed
	}
	// Of equals, the newest is the likeliest to have its source, and to stay.
	r := slices.MinFunc(untried, func(a, b client.SegmentInfo) int {
		return cmp.Or(cmp.Compare(a.Rows, b.Rows), cmp.Compare(b.ID, a.ID))
	})
	segment := r.ID
	r.ID = s.signatureOf(segment)
	if err := s.engine.load(ctx, []client.SegmentInfo{r}); err != nil {
		if len(s.failed) == 0 {
			s.logger.Warn("cannot load the copy that shows other sidecars that the engine is in use", "error", err)
		}
		s.failed.add(segment)
		s.restUntil = time.Now().Add(signAgainAfter)
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			s.timeout *= 2
			s.restUntil = time.Now().Add(s.timeout)
		}
		return
	}
	clear(s.failed)
	s.signature.Store(r.ID)
}

// Unload implements [client.Storage].
func (s *signedStorage) Unload(ids []uint64) error {
	if err := s.turn.Acquire(s.stopping, 1); err != nil {
		return err
	}
	defer s.turn.Release(1)
	now, err := s.lister.next(s.stopping)
	if err != nil {
		return err
	}
	own, others := s.signaturesIn(now.ids)
	if len(others) > 0 {
		return fmt.Errorf("another server's sidecar uses this engine, so its copies may be the last: give each an engine of its own. "+
			"Once no other uses this one, send it POST /unload with %s}", appendIDs([]byte(`{"ids":`), others))
	}
	leaving := slices.DeleteFunc(own, func(signature uint64) bool {
		return !slices.ContainsFunc(ids, func(id uint64) bool { return s.signatureOf(id) == signature })
	})
	if len(leaving) > 0 {
		s.signature.Store(0)
		ctx, cancel := context.WithTimeout(s.stopping, unloadTimeout)
		defer cancel()
		if err := s.engine.unload(ctx, leaving); err != nil {
			return err
		}
	}
	return s.storage.Unload(ids)
}
