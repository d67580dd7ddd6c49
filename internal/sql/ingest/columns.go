package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

// columns returns those that the table should have: those on record, those that were given, and then any new or wider fields.
func (in *Ingester) columns(ctx context.Context, found []stream.Field) (h stream.Header, origins string, described schema.Table, err error) {
	recorded, isNew := schema.Table{Columns: slices.Clone(kafka.OwnColumns), Time: kafka.TimeColumn}, !in.table.isOf(in.Topic)
	if !isNew {
		if recorded, err = in.table.recorded(ctx); err != nil {
			return h, "", described, err
		}
		origins = in.table.growing[0].Origins
	}
	if err := in.giveTypes(ctx, &recorded, origins); err != nil {
		return h, "", described, err
	}
	recorded.Columns, origins = stream.Split(in.adopt(stream.Fields(recorded.Columns, origins), found, cmp.Or(in.Time.Time, recorded.Time)))

	bounds := in.Time
	if bounds.Time == "" {
		bounds = mirror.Bounds{Time: recorded.Time, Unit: recorded.Unit}
	} else if awaitsRows := isNew && found == nil || !isNew && recorded.Time == ""; awaitsRows && recorded.Place(bounds.Time) < 0 {
		bounds = mirror.Bounds{} // The topic was empty. Segments have no range until the field comes.
	}
	if described, err = bounds.Describe(recorded.Columns); err == nil {
		h, err = kafka.HeaderOf(recorded.Columns)
	}
	if err != nil {
		err = mistake{err}
	}
	return h, origins, described, err
}

// adopt adds the fields that were found, or widens their columns. Of two partitions that ask for different types, the first wins.
// A column counts as declared once --types has named it. So does that of the time, since sealed segments have ranges of it.
func (in *Ingester) adopt(fields, found []stream.Field, time string) []stream.Field {
	place := func(name string) int {
		return slices.IndexFunc(fields, func(f stream.Field) bool { return duck.Fold(f.Name) == duck.Fold(name) })
	}
	declare := func(name string) {
		if i := place(name); i >= 0 {
			fields[i].Origin = stream.Declared
		}
	}
	for _, given := range in.Types {
		declare(given.Name)
	}
	declare(time)
	for _, f := range found {
		switch i := place(f.Name); {
		case i < 0:
			if columns, _ := stream.Split(fields); !kafka.IsFull(columns) {
				fields = append(fields, f)
				declare(time)
			}
		case slices.Contains(fields[i].Wider(), f):
			fields[i] = f
		}
	}
	return fields
}

// recorded returns the table's columns and time. Its growing segments have the last word, since a revert can
// take back the settings that came with them and keep what has been sealed since.
func (t *table) recorded(ctx context.Context) (schema.Table, error) {
	if t.isDescribed() {
		return schema.Of(t.settings)
	}
	rule := t.growing[0].Rule
	h, err := rule.ReadColumns(ctx)
	return schema.Table{Columns: h.Columns, Time: rule.Time, Unit: schema.Unit(rule.Unit)}, err
}

// isDescribed reports whether its settings agree with its growing segments, of which it must have one.
func (t *table) isDescribed() bool {
	described, err := schema.Of(t.settings)
	rule := t.growing[0].Rule
	return err == nil && strings.HasSuffix(rule.Columns, kafka.ColumnsName(stream.Header{Columns: described.Columns})) &&
		rule.Time == described.Time && rule.Unit == string(described.Unit)
}

// keepColumnsFile saves the file of the table's columns again if it has gone, as when a bucket's rule expires old objects.
func (in *Ingester) keepColumnsFile(ctx context.Context) error {
	if len(in.table.growing) == 0 || !in.table.isDescribed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listEvery)
	defer cancel()
	rule := in.table.growing[0].Rule
	described, _ := schema.Of(in.table.settings) // It is described.
	header := stream.Header{Columns: described.Columns}
	if rule.Columns != in.Folder.URI(kafka.ColumnsName(header)) {
		return nil // A writer to the store must not choose where it writes.
	}
	if _, err := rule.ReadColumns(ctx); err == nil {
		return nil
	}
	return rule.SaveColumns(ctx, header)
}

// giveTypes lets a column's type widen, as it can among a folder's files. Servers then cast what is sealed.
func (in *Ingester) giveTypes(ctx context.Context, t *schema.Table, origins string) error {
	for _, given := range in.Types {
		i := t.Place(given.Name)
		if i < 0 {
			t.Columns = append(t.Columns, given)
			continue
		}
		if was := t.Columns[i].Type; was != given.Type && in.table.segments > len(in.table.growing) {
			if given.Type == "DOUBLE" && stream.Fields(t.Columns, origins)[i].HasHadLarge() {
				return mistake{fmt.Errorf("column %q has had an integer past 2^53, which DOUBLE does not hold: give it a DECIMAL", given.Name)}
			}
			if wider, err := in.shop.widen(ctx, was, given.Type); err != nil || wider != given.Type || misreads(was, given.Type) {
				return mistake{errors.Join(fmt.Errorf("column %q has been sealed as %s, which %s does not hold: VARCHAR holds any value", given.Name, was, given.Type), err)}
			}
		}
		t.Columns[i].Type = given.Type
	}
	return nil
}

// misreads reports whether DuckDB's cast to a wider type gives a sealed value another meaning than its record had.
// It parses text to make JSON, and takes a time with no zone to be in each query's, where a record's is in UTC.
func misreads(was, wider string) bool {
	return was == "VARCHAR" && wider == "JSON" || schema.IsZoned(wider) && !schema.IsZoned(was)
}

// sampleRecords is about how many give a new table its types.
const sampleRecords = 100_000

// sample infers columns from the first records of each partition.
func (in *Ingester) sample(ctx context.Context, topic kafka.Topic, starts []int64) ([]stream.Field, error) {
	var values [][]byte
	for partition := int32(0); partition < topic.Partitions() && len(values) < sampleRecords; partition++ {
		fetched, err := in.Kafka.Fetch(ctx, kafka.Place{Rule: kafka.Rule{Topic: topic.Name, ID: topic.ID}, Partition: partition, Position: kafka.Position{Offset: starts[partition]}})
		if err != nil {
			return nil, err
		}
		values = append(values, fetched.Values()...)
	}
	return stream.Header{}.Infer(values), nil
}
