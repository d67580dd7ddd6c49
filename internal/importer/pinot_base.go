package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/importer/pinot"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/plan"
)

// The store holds an import's lines to its base. This file holds the settings and the joins that go with them.

const fetchAgain = "note the store's version, fetch Pinot's files again, and give that version as --base"

// base is the version that the files were made from. With none given, only the import's own time is guarded.
func (im *pinotImport) base() uint64 { return cmp.Or(im.options.Base, im.seen) }

// prepare commits the ops that precede the segments, unless a writer has changed, since
// the base, any setting that the import would. It returns a version up to which none has.
func (im *pinotImport) prepare(ctx context.Context, first []client.Op) (uint64, error) {
	var restated []client.Op // To name a setting is to bring it under if_version.
	withdrawn, err := im.checksWithdrawn(ctx)
	if err != nil {
		return 0, fmt.Errorf("reading the versions since the base: %w: %s", err, fetchAgain)
	}
	for _, t := range im.tables {
		if present := im.settingsAtStake(t, withdrawn[t.Name]); len(present) > 0 {
			restated = append(restated, settingsOp(t.Name, present))
		}
	}
	if len(restated)+len(first) == 0 {
		return im.seen, nil
	}
	return im.applySince(ctx, im.base(), append(restated, first...)...)
}

// settingsAtStake returns the present values of the settings that the import may change in a table that exists.
func (im *pinotImport) settingsAtStake(t pinot.Table, checkWithdrawn bool) map[string]string {
	stored, exists := im.stored[t.Name]
	if !exists || t.Segments == 0 {
		return nil
	}
	present := map[string]string{}
	for key, value := range t.Settings {
		if stored.Settings[key] != value {
			present[key] = stored.Settings[key]
		}
	}
	if checkWithdrawn {
		present[partition.SettingChecked] = stored.Settings[partition.SettingChecked]
	}
	return present
}

// checksWithdrawn returns the tables whose scheme the import may vouch for, and that have lost its check since the base.
// To ask whether that setting has changed would not do: a run that set a new count, and was then cut short, has changed it.
func (im *pinotImport) checksWithdrawn(ctx context.Context) (map[string]bool, error) {
	doubted, withdrawn := map[string]partition.Scheme{}, map[string]bool{}
	for _, t := range im.tables {
		layout, _ := partition.ParseLayout(im.stored[t.Name].Settings) // The store has checked them.
		if t.Settings[partition.SettingFunction] != "" && layout.Doubts(layout.Scheme) {
			doubted[t.Name] = layout.Scheme
		}
	}
	if len(doubted) == 0 {
		return withdrawn, nil
	}
	return withdrawn, im.eachSettingsSinceBase(ctx, func(table string, settings map[string]string) {
		layout, _ := partition.ParseLayout(settings)
		if scheme, is := doubted[table]; is && slices.Contains(layout.Checked(), scheme) {
			withdrawn[table] = true
		}
	})
}

// eachSettingsSinceBase gives all the settings that a table has had from the base on, but for those that it has had throughout.
func (im *pinotImport) eachSettingsSinceBase(ctx context.Context, use func(table string, settings map[string]string)) error {
	differences, err := im.store.Diff(ctx, im.base(), &im.seen)
	if err != nil {
		return err
	}
	defer differences.Close()
	for d, err := range differences.All() {
		if err != nil {
			return err
		}
		if d.Table != nil && d.Table.Before != nil {
			use(d.Table.Before.Name, d.Table.Before.Settings)
		}
	}
	log, err := im.store.Log(ctx, im.base())
	if err != nil {
		return err
	}
	defer log.Close()
	for line, err := range log.All() {
		if err != nil {
			return err
		}
		for table, settings := range line.Settings {
			use(table, settings)
		}
	}
	return nil
}

// checkJoins refuses to make a hybrid table that has been dropped since the base. The store knows that
// even beyond its log, and tells it in a dry run of a file that would make a table of that name.
func (im *pinotImport) checkJoins(ctx context.Context, joins []client.Op) error {
	for _, op := range joins {
		_, hasHistory := im.stored[op.Settings[plan.SettingHistoryTable]]
		_, hasLive := im.stored[op.Settings[plan.SettingLiveTable]]
		base := im.options.Base
		if !hasHistory && !hasLive { // No earlier drop can have parted halves that are new.
			base = im.base()
		}
		line, _ := json.Marshal(client.Segment{Table: op.Table, Name: "any", Replicas: []string{rand.Text()}}) // A segment has nothing that can fail to encode.
		if _, err := im.store.Import(ctx, bytes.NewReader(line), client.ImportOptions{Base: base, DryRun: true, Force: true, External: true}); err != nil {
			return fmt.Errorf("joining hybrid table %q: %w", op.Table, err)
		}
	}
	return nil
}

// join commits each join, unless a half has lost data since the base that the import has not replaced.
func (im *pinotImport) join(ctx context.Context, joins, emptying []client.Op) (version uint64, err error) {
	// A dry run is refused if a writer has undone any of the lines.
	o := im.options
	o.DryRun, o.Progress = true, nil
	intact, err := im.store.Import(ctx, im.converted(), o)
	if err != nil {
		return 0, err
	}
	if err := im.checkJoins(ctx, joins); err != nil {
		return 0, err
	}
	for _, op := range joins {
		if version, err = im.applySince(ctx, im.base(), op); isChanged(err) { // The import itself may be what has changed a half.
			if err = im.checkOtherHalf(ctx, op, emptying, intact.Version, err); err == nil {
				version, err = im.applySince(ctx, intact.Version, op)
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return version, nil
}

// checkOtherHalf upholds the refusal of a join, unless the import wrote a half, and any other has kept its side of the boundary up to a version.
func (im *pinotImport) checkOtherHalf(ctx context.Context, join client.Op, emptying []client.Op, version uint64, refused error) error {
	history, live, _ := plan.HalvesOf(join.Settings)
	others := slices.DeleteFunc([]string{history, live}, func(half string) bool {
		return slices.ContainsFunc(im.tables, func(t pinot.Table) bool { return t.Name == half && t.Segments > 0 }) ||
			slices.ContainsFunc(emptying, func(drop client.Op) bool { return drop.Table == half })
	})
	switch len(others) {
	case 0:
		return nil
	case 2:
		return refused
	}
	differences, err := im.store.Diff(ctx, im.base(), &version)
	if err != nil {
		return fmt.Errorf("reading the versions since the base: %w: %s", err, fetchAgain)
	}
	defer differences.Close()
	boundary := hybrid.Stated(join.Settings)
	for d, err := range differences.All() {
		if err != nil {
			return err
		}
		// Only an import that writes the history may have moved the boundary itself.
		if d.Table != nil && cmp.Or(d.Table.Before, d.Table.After).Name == join.Table && others[0] == history {
			return refused
		}
		if d.Segment == nil || d.Segment.Before == nil {
			continue
		}
		was, is := d.Segment.Before, d.Segment.After
		read := was.End == nil || *was.End > boundary
		if was.Table == history {
			read = was.Start == nil || *was.Start < boundary
		}
		lost := is == nil || d.OtherData || !reflect.DeepEqual(was.Start, is.Start) || !reflect.DeepEqual(was.End, is.End)
		if was.Table == others[0] && read && !was.Growing && lost {
			return fmt.Errorf("segment %q of table %q has gone or changed since the base: %s", was.Name, was.Table, fetchAgain)
		}
	}
	return nil
}

func isChanged(err error) bool {
	var body struct{ Code refusal.Code }
	no, refused := errors.AsType[*client.Error](err)
	return refused && json.Unmarshal(no.Body, &body) == nil && body.Code == refusal.Changed
}

func (im *pinotImport) applySince(ctx context.Context, since uint64, ops ...client.Op) (uint64, error) {
	version, err := im.store.Apply(ctx, client.Change{Ops: ops, IfVersion: &since, Force: im.options.Force})
	if isChanged(err) {
		return 0, fmt.Errorf("%w: %s", err, fetchAgain)
	}
	return version, err
}
