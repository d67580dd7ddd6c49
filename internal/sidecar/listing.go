package sidecar

import (
	"context"
	"fmt"
	"strconv"

	"github.com/go-faster/jx"
)

// segments returns the ids that the engine can query now, and its "progress" as it wrote it.
func (e *engine) segments(ctx context.Context) (_ idSet, progress []byte, _ error) {
	reply, err := e.call(ctx, "/segments", nil)
	if err != nil {
		return nil, nil, err
	}
	ids := idSet{}
	err = readObject(reply, "ids", func(d *jx.Decoder, field string) (known bool, err error) {
		switch field {
		case "ids":
			return true, readIDs(d, ids.add)
		case "progress":
			progress = peek(d) // It stays unknown, so that it cannot make up for a missing "ids".
		}
		return false, nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("the engine's /segments: %w", err)
	}
	return ids, progress, nil
}

// progressByID returns the progress of the growing ids. An engine that has
// none may use the field for something else.
func progressByID(text []byte, growing idSet) (map[uint64]int64, error) {
	if len(growing) == 0 || text == nil || isEmpty(text) {
		return nil, nil
	}
	times := make(map[uint64]int64, len(growing))
	err := jx.DecodeBytes(text).ObjBytes(func(d *jx.Decoder, key []byte) error {
		id, err := strconv.ParseUint(string(key), 10, 64)
		if err != nil || !growing.has(id) || d.Next() == jx.Null {
			return d.Skip()
		}
		// Many clocks give fractions. A float is exact up to 2^53, which is far in the future.
		at, err := d.Float64()
		times[id] = int64(max(0, min(at, 1<<53)))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf(`the engine's /segments: "progress" is %.100q, and must be like {"17":1799236801234}`, text)
	}
	return times, nil
}

// Progress implements [client.Grower].
func (s *storage) Progress() map[uint64]int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.progress
}

// growth reports whether any replica is growing, and why their progress could not be read.
func (s *storage) growth() (growing bool, badProgress error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.growing, s.badProgress
}
