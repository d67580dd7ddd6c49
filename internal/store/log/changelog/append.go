package changelog

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// A group's value is one of these bytes, then its entries or their blob.
const (
	inlineGroup = 'i'
	stagedGroup = 's'
)

// maxInline is the largest group that goes in one etcd write.
const maxInline = 2 * pieceSize

// plausibleGroup is the most memory that is set aside for a group before it is read.
const plausibleGroup = 128 << 20

// Append commits entries, which must follow after and each other, all or none.
// It returns ErrConflict if the head is not after. With any other error they
// may have been committed, or may be later: only the log can tell.
//
// A group costs etcd one transaction with two keys, however many entries it has. It has a third while its stint opens.
func (l *Log) Append(ctx context.Context, after logentry.Position, entries []logentry.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	head, size := after, 0
	for _, e := range entries {
		if !e.Follows(head) {
			return fmt.Errorf("entry %d does not follow version %d", e.Version, head.Version)
		}
		head, size = e.Position(), size+e.Size()
	}
	value := append(make([]byte, 0, 1+size), inlineGroup)
	for _, e := range entries {
		value = e.Append(value)
	}
	conditions, ops := when(l.holds(headKey, after)), []clientv3.Op{l.put(headKey, head)}
	if size > maxInline {
		m := marker{Use: forGroup, After: after.Version, Version: head.Version}
		b, err := l.stage(ctx, m, eager, bytes.NewReader(value[1:]))
		if err != nil {
			return err
		}
		value = append([]byte{stagedGroup}, encode(b.blob)...)
		conditions, ops = append(conditions, b.intact), append(ops, b.keep)
	}
	stint, records := l.extendStint(entries)
	ops = append(ops, records...)
	if err := l.commit(ctx, conditions, append(ops, clientv3.OpPut(l.groupKey(head.Version), string(value)))...); err != nil {
		return err
	}
	l.appended.Store(&stint)
	return nil
}

// readGroup returns the entries that a group's value stands for.
func (l *Log) readGroup(ctx context.Context, value []byte) ([]logentry.Entry, error) {
	var data []byte
	switch {
	case len(value) > 1 && value[0] == inlineGroup:
		data = value[1:]
	case len(value) > 1 && value[0] == stagedGroup:
		var b blob
		if err := json.Unmarshal(value[1:], &b); err != nil {
			return nil, fmt.Errorf("%w: %w", logentry.ErrCorrupt, err)
		}
		r, err := l.openBlob(ctx, b)
		if err != nil {
			return nil, err
		}
		defer r.Close()
		// The size may be damaged, so it is trusted only as far as a real group goes.
		var whole bytes.Buffer
		whole.Grow(int(min(max(b.Size, 0), plausibleGroup)) + bytes.MinRead)
		if _, err := whole.ReadFrom(r); err != nil {
			return nil, err
		}
		data = whole.Bytes()
		if len(data) == 0 || int64(len(data)) != b.Size {
			return nil, fmt.Errorf("%w: a group of %d bytes has %d", logentry.ErrCorrupt, b.Size, len(data))
		}
	default:
		return nil, fmt.Errorf("%w: unknown kind of group", logentry.ErrCorrupt)
	}
	var entries []logentry.Entry
	for len(data) > 0 {
		e, rest, err := logentry.Decode(data)
		if err != nil {
			return nil, err
		}
		entries, data = append(entries, e), rest
	}
	return entries, nil
}
