package ingest

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

// rescue saves records from the tapes under a rule, and returns the ops that add their files.
// If they need other columns it saves none, and returns those fields.
func (in *Ingester) rescue(ctx context.Context, rescues []rescue, rule kafka.Rule, header stream.Header) (adds []client.Op, _ []stream.Field, _ error) {
	var spools []*spool
	defer func() {
		for _, s := range spools {
			s.discard()
		}
	}()
	for _, r := range rescues {
		s := newSpool(in.shop, in.Logger.With("table", in.Table), header, r.Log, kafka.Place{Rule: rule, Partition: r.partition, Position: r.From})
		for spools = append(spools, s); s.next.Offset < r.To; {
			fetched, found := in.tapeOf(r.partition).replay(r.Log, s.next.Position, r.To)
			if !found {
				return nil, nil, errDamaged
			}
			if fields, err := s.take(fetched, in.SealBytes); errors.Join(err, ctx.Err()) != nil || fields != nil {
				return nil, fields, errors.Join(err, ctx.Err())
			}
		}
	}
	for _, s := range spools {
		sealed, err := s.save(ctx, in.Folder)
		if err != nil {
			return nil, nil, err
		}
		for _, segment := range sealed {
			segment.Table = in.Table
			adds = append(adds, client.Op{Op: client.OpAdd, Segment: segment})
		}
	}
	return adds, nil, nil
}
