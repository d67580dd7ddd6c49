package server

// Routers skip a segment by its bounds, and never see its rows. So a server confirms no load whose rows break them.

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

func (r *replica) hasRange() bool     { return r.Start != placement.NoStart || r.End != placement.NoEnd }
func (r *replica) hasPartition() bool { return r.Partition != placement.NoPartition }

// check holds a replica's rows against all that its segment states.
func (e *engine) check(ctx context.Context, r *replica) error {
	conn, err := e.checker.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, check := range []func(context.Context, *duck.Conn, *replica) error{e.checkRows, e.checkRange, e.checkPartition} {
		if err := check(ctx, conn, r); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) checkRows(ctx context.Context, conn *duck.Conn, r *replica) error {
	found, err := conn.Row(ctx, "SELECT count(*)::VARCHAR "+fromFiles(r))
	if err == nil && found[0] != fmt.Sprint(r.Rows) {
		return fmt.Errorf("it has %s rows, and the segment states %d", found[0], r.Rows)
	}
	return err
}

func (e *engine) checkRange(ctx context.Context, conn *duck.Conn, r *replica) error {
	if !r.hasRange() {
		return nil
	}
	if r.content.Time == "" {
		return errors.New("its range cannot be checked: end its content with ?time=COLUMN, and for an integer &unit=UNIT")
	}
	found, err := r.file.Measure(ctx, conn, fromFiles(r), r.content.Time, r.content.Unit)
	if err == nil && !(schema.Range{Start: r.Start, End: r.End}).Holds(found) {
		return fmt.Errorf("its times need the range from %d to %d, and the segment states %d to %d", found.Start, found.End, r.Start, r.End)
	}
	return err
}

func (e *engine) checkPartition(ctx context.Context, conn *duck.Conn, r *replica) error {
	if !r.hasPartition() {
		return nil
	}
	schemes, err := partition.ParseSchemes(r.content.Scheme)
	if r.content.Key == "" || err != nil || len(schemes) != 1 || !schemes[0].Places() {
		return errors.New("its partition cannot be checked: end its content with ?key=COLUMN&scheme=FUNCTION/COUNT")
	}
	value, kind := r.file.Value(r.content.Key)
	if constant, inPath := r.file.Constant(r.content.Key); inPath {
		value = constant.As("VARCHAR")
	} else if kind == "" {
		value = "NULL"
	}
	return conn.Texts(ctx, "SELECT DISTINCT "+value+"::VARCHAR "+fromFiles(r), nil, func(key []*string) error {
		if key[0] == nil { // It equals no key.
			return nil
		}
		number, err := schemes[0].Function.Of(*key[0], schemes[0].Count)
		if err == nil && number != r.Partition {
			return fmt.Errorf("it has a key of partition %d, and the segment states %d", number, r.Partition)
		}
		return err
	})
}

// suits refuses a replica whose bounds are of other columns than a table's, as after an edit of the settings by hand.
func (r *replica) suits(table *schema.Table) error {
	if !r.content.Suits(table, r.hasRange(), r.hasPartition()) {
		// Tenants see this, and a segment's name can hold another tenant's.
		return fmt.Errorf("the bounds of the segment with id %d are not of the time and key that table %q has now: run `tidemark-sql sync`", r.ID, r.Table)
	}
	return nil
}
