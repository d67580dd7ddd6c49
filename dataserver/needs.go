package dataserver

import (
	"context"
	"slices"
)

// answerWhole is answer, but lacks every id unless the storage has the request's Needs.
func (b *blocking) answerWhole(ctx context.Context, request Request, empty contents) (contents, error) {
	if b.holdsAll(request.Needs) {
		result, err := b.answer(ctx, request, empty)
		// One may have been lost or unloaded while the query ran.
		if err != nil || b.holdsAll(request.Needs) {
			return result, err
		}
		result.file.discard()
	}
	return contents{missing: slices.Clone(request.IDs), hasSums: true}, nil
}

func (b *blocking) holdsAll(ids []uint64) bool {
	for _, id := range ids {
		if _, ok := b.storage.Lookup(id); ok {
			continue
		}
		if b.lacks != nil {
			b.lacks(id)
		}
		return false
	}
	return true
}
