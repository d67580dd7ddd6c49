package ingest

// All of a table's growing segments have one rule. When that must change, as for a new field or partition, each is replaced by one
// that starts at the same offset, in the version that changes the table's columns. No sealed file ever lacks a field of its records.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/plan"
)

const defaultReplicas = "2"

// arrange gives the table the growing segments and the columns that it should have.
func (in *Ingester) arrange(ctx context.Context) (err error) {
	if err = in.look(ctx); err == nil && in.pending.Load() == nil {
		err = in.propose(ctx)
	}
	change := in.pending.Load()
	if err != nil || change == nil {
		return err
	}
	// Kafka may delete a backlog's first records while servers read the rest, so its sealers cannot wait for them.
	_ = in.employSealers(ctx) // Run marks their troubles.
	version, err := send(ctx, in.Store, change)
	if worthRepeating(err) {
		return fmt.Errorf("servers are still reading the topic: %w", err)
	}
	in.pending.Store(nil)
	in.listedAt = time.Time{}
	if err == nil {
		in.Logger.Info("following the topic", "table", in.Table, "topic", in.Topic, "version", version)
	}
	return errors.Join(err, in.look(ctx))
}

// propose makes a change pending, if one is needed.
func (in *Ingester) propose(ctx context.Context) error {
	if t := &in.table; !t.isOf(in.Topic) && (t.segments > 0 || t.settings[settingTopic] != "") {
		return mistake{fmt.Errorf("it exists, and is not made from topic %q: give the topic another table, as in TABLE=BROKER/TOPIC", in.Topic)}
	}
	if bad := in.table.settings[settingBad]; bad != "" && bad != setAside {
		return fmt.Errorf("its setting %s must be %s, or empty", settingBad, setAside)
	}
	if err := in.checkFolder(); err != nil {
		return err
	}
	s, err := in.survey(ctx)
	if err != nil {
		return err
	}
	recorded, found, err := in.known(ctx, s)
	if err != nil {
		return err
	}
	return in.proposeFor(ctx, s, recorded, found, "")
}

// known returns the table's places, and the fields that its sealers ask for. A new table has no places, and a sample's fields.
func (in *Ingester) known(ctx context.Context, s survey) (recorded []kafka.Place, found []stream.Field, err error) {
	if !in.table.isOf(in.Topic) {
		if err = in.Kafka.CheckKept(ctx, in.Topic); err == nil {
			found, err = in.sample(ctx, s.topic, s.starts)
		}
		return nil, found, err
	}
	recorded, err = in.table.recordedPlaces()
	reports := in.reports()
	for _, p := range recorded {
		found = append(found, reports[p.Partition].fields...)
	}
	return recorded, found, err
}

// proposeFor does that with some fields as columns. Tried stands for the columns that a rescue has just found too few.
func (in *Ingester) proposeFor(ctx context.Context, s survey, recorded []kafka.Place, found []stream.Field, tried string) error {
	header, origins, described, err := in.columns(ctx, found)
	if err != nil {
		return err
	}
	rule := kafka.Rule{
		Topic: in.Topic, Columns: in.Folder.URI(kafka.ColumnsName(header)),
		Origins: origins, SetAside: in.table.settings[settingBad] == setAside, Time: described.Time, Unit: string(described.Unit),
	}
	l, err := in.layOut(ctx, s, rule, recorded)
	if err != nil {
		return err
	}
	ops, added := in.table.opsFor(in.Table, l.places)
	switch {
	case len(ops) == 0 && in.table.settings[settingSkipLost] == "" && in.table.isDescribed():
		return nil
	case in.table.listed != in.table.version: // The guard covers only what happens after that version.
		in.listedAt = time.Time{}
		if err := in.look(ctx); err != nil {
			return err
		}
		return in.propose(ctx)
	}
	rescued, more, err := in.rescue(ctx, l.rescues, rule, header.WithOrigins(origins))
	switch {
	case err != nil:
		return err
	case more != nil && tried == rule.Columns+origins:
		return fmt.Errorf("the field %q cannot become a column", more[0].Name)
	case more != nil:
		return in.proposeFor(ctx, s, recorded, slices.Concat(found, more), rule.Columns+origins)
	}
	ops = append(ops, rescued...)

	settings, err := mirror.Declaration(ctx, in.Store, in.Table, &described)
	if err != nil {
		return err
	}
	settings[settingTopic] = in.Topic
	settings[settingBase], settings[settingSkipLost] = fmt.Sprint(in.table.version), ""
	if !in.table.isOf(in.Topic) {
		settings[plan.SettingReplicas] = cmp.Or(in.table.settings[plan.SettingReplicas], defaultReplicas)
		in.marker.sign(settings) // A later change must not name the mark, whose renewal would refuse it.
	}
	if err := rule.SaveColumns(ctx, header); err != nil {
		return err
	}
	ops = append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: in.Table}, Settings: settings})
	in.pending.Store(&client.Change{Ops: ops, IfVersion: new(in.table.version)})
	in.proposed = added
	return nil
}

// checkFolder refuses to move a table's sealing unasked. Two ingesters with different folders would undo each other's rules, and neither would seal.
func (in *Ingester) checkFolder() error {
	own, asked := in.Folder.URI(kafka.ColumnsFolder), in.table.settings[settingFolder]
	for _, g := range in.table.growing {
		if folder := strings.TrimSuffix(own, "/"+kafka.ColumnsFolder); !strings.HasPrefix(g.Columns, own+"/") && asked != folder {
			was := g.Columns[:max(0, strings.LastIndex(g.Columns, "/"+kafka.ColumnsFolder))]
			return mistake{fmt.Errorf("it is sealed to %q: give the same --seal-to, or stop any other ingest and run `tidemark-sql table set %s %s=%s`", was, in.Table, settingFolder, folder)}
		}
	}
	return nil
}

// opsFor returns what would give it the growing segments of some places, and no others.
func (t *table) opsFor(name string, places []kafka.Place) (ops []client.Op, added []growing) {
	unwanted := slices.Clone(t.growing)
	for _, place := range places {
		if i := slices.IndexFunc(unwanted, func(g growing) bool { return g.Place == place }); i >= 0 {
			unwanted = slices.Delete(unwanted, i, i+1)
			continue
		}
		segment := segmentAt(place)
		segment.Table = name
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: segment})
		added = append(added, growing{segment.Name, place})
	}
	for _, g := range unwanted {
		ops = append(ops, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: name, Name: g.name}})
	}
	return ops, added
}
