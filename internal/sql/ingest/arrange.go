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
	if mirror.MayPassLater(err) {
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
	topic, err := in.Kafka.Topic(ctx, in.Topic)
	if err != nil {
		return err
	}
	starts, err := in.Kafka.Starts(ctx, topic)
	if err != nil {
		return err
	}
	offsets, rescued, err := in.offsets(ctx, topic, starts)
	if errors.Is(err, errSealing) {
		return nil
	} else if err != nil {
		return err
	}
	header, origins, described, err := in.columns(ctx, topic, starts)
	if err != nil {
		return err
	}
	rule := kafka.Rule{
		Topic: topic.Name, ID: topic.ID, Partitions: topic.Partitions(), Columns: in.Folder.URI(kafka.ColumnsName(header)),
		Origins: origins, SetAside: in.table.settings[settingBad] == setAside, Time: described.Time, Unit: string(described.Unit),
	}
	ops, added := in.table.opsFor(in.Table, rule, offsets)
	ops = append(ops, rescued...)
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

// opsFor returns what would give each partition one growing segment, under a rule.
func (t *table) opsFor(name string, rule kafka.Rule, offsets []int64) (ops []client.Op, added []growing) {
	unwanted := slices.Clone(t.growing)
	for partition := range rule.Partitions {
		place := kafka.Place{Rule: rule, Partition: partition, Offset: offsets[partition]}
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
