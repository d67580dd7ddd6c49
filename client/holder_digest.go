package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// Digester is a [Storage] that can say what it really loaded. The store records
// the first digest that it hears for a segment, and keeps offline any replica
// with another, as when the file behind a URI was rewritten between two loads.
type Digester interface {
	// Digest summarises a loaded replica's data, or returns "" if it cannot. Equal
	// data must give an equal digest on every server and in every build. It
	// should be worked out during the load, so that this call is quick.
	Digest(id uint64) string
}

// StreamDigester is a [Grower] that can say which stream a growing replica reads. The store records
// the first answer that it hears as the segment's digest, so a later replica cannot take another stream for it.
type StreamDigester interface {
	// FirstRow summarises the segment's first row, or returns "" until there is one. It must be the same on every
	// server and in every build, and is called a few times a second.
	FirstRow(id uint64) string
}

// ErrOtherData is the error of a replica whose digest is not its segment's.
var ErrOtherData = errors.New(holdings.OtherData)

// CheckDigest returns [ErrOtherData] if the segment's other replicas loaded data
// with another digest. The holder checks after Load, and unloads such a replica.
// A Load that checks first leaves no moment in which a router that has yet to
// hear of a reload could query the wrong data.
func (r SegmentInfo) CheckDigest(digest string) error {
	if !holdings.Agree(r.DataDigest, holdings.HashData(digest)) {
		return ErrOtherData
	}
	return nil
}

// LoadErrors is the error of a Load in which just these replicas failed, by id.
// The rest of the batch counts as loaded, unless another kind of error is joined to it.
type LoadErrors map[uint64]error

func (e LoadErrors) Error() string {
	if len(e) == 0 {
		return "no replica failed"
	}
	id := slices.Min(slices.Collect(maps.Keys(e)))
	return fmt.Sprintf("%d replicas failed, among them %d: %v", len(e), id, e[id])
}

// errorOf returns what the error of a batch means for one of its replicas.
func errorOf(id uint64, err error) error {
	switch e := err.(type) { //nolint:errorlint // Every branch of the tree counts, and errors.As stops at the first.
	case LoadErrors:
		return e[id]
	case interface{ Unwrap() error }:
		if cause := e.Unwrap(); cause != nil && errorOf(id, cause) == nil {
			return nil
		}
	case interface{ Unwrap() []error }:
		causes := e.Unwrap()
		if len(causes) > 0 && !slices.ContainsFunc(causes, func(cause error) bool { return errorOf(id, cause) != nil }) {
			return nil
		}
	}
	if some, ok := errors.AsType[LoadErrors](err); ok && some[id] != nil {
		return some[id]
	}
	return err
}

// digestOf goes by a growing replica's first row, since the rest differs from moment to moment.
func (h *Holder) digestOf(r SegmentInfo) string {
	if d, ok := h.cfg.Storage.(StreamDigester); ok && r.Growing {
		return d.FirstRow(r.ID)
	}
	if d, ok := h.cfg.Storage.(Digester); ok && !r.Growing {
		return d.Digest(r.ID)
	}
	return ""
}

// firstRows calls the storage, without the lock, for each replica that has a progress.
func (h *Holder) firstRows(progress map[uint64]int64) map[uint64]string {
	storage, ok := h.cfg.Storage.(StreamDigester)
	if !ok {
		return nil
	}
	digests := make(map[uint64]string, len(progress))
	for id := range progress {
		digests[id] = storage.FirstRow(id)
	}
	return digests
}

// clash says why the replica held under an id is not the one ordered, if it is
// not. A store gives no id twice, unless several members were rewound at once.
// Whatever a storage does not remember of a replica is not held against it.
func clash(held, ordered SegmentInfo) string {
	differs := func(had, wanted string) bool { return had != "" && had != wanted }
	if !differs(held.Table, ordered.Table) && !differs(held.Name, ordered.Name) && !differs(held.Content, ordered.Content) {
		return ""
	}
	return fmt.Sprintf("it holds other data under id %d, that of segment %q of table %q: the store has lost changes that it once made",
		ordered.ID, held.Name, held.Table)
}
