package mirror

// A stream has a table of its own, which no pass changes. A hybrid table joins it to a folder's.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Declare gives columns to a table that is not made from a folder.
func Declare(ctx context.Context, store *client.Store, table string, columns []duck.Column, b Bounds) (version uint64, _ error) {
	described, err := b.Describe(columns)
	if err != nil {
		return 0, err
	}
	m := &Mirror{cfg: Config{Store: store}}
	v, err := m.view(ctx)
	if err != nil {
		return 0, err
	}
	if _, exists := v.settings[table]; !exists {
		return 0, fmt.Errorf("table %q: it does not exist: add its growing segments first", table)
	}
	settings, err := m.declaration(ctx, v, table, &described)
	if err == nil {
		err = m.checkSealed(ctx, v, table, &described)
	}
	if err != nil {
		return 0, fmt.Errorf("table %q: %w", table, err)
	}
	op := client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
	return store.Apply(ctx, client.Change{Ops: []client.Op{op}, IfVersion: &v.version})
}

// Declaration returns the settings that [Declare] would give a table, which need not exist yet.
func Declaration(ctx context.Context, store *client.Store, table string, described *schema.Table) (placement.Attrs, error) {
	m := &Mirror{cfg: Config{Store: store}}
	v, err := m.view(ctx)
	if err != nil {
		return nil, err
	}
	return m.declaration(ctx, v, table, described)
}

func (m *Mirror) declaration(ctx context.Context, v view, table string, described *schema.Table) (placement.Attrs, error) {
	if _, exists := v.settings[table]; exists {
		if err := m.checkDeclared(ctx, v, table, described); err != nil {
			return nil, err
		}
	}
	return described.Replacing(v.settings[table])
}

// checkSealed refuses a new type in which a stream's committed values would mean something else than its later rows do.
func (m *Mirror) checkSealed(ctx context.Context, v view, table string, described *schema.Table) error {
	was, _ := schema.Of(v.settings[table]) // With an error it has no columns yet.
	i := slices.IndexFunc(was.Columns, func(old duck.Column) bool {
		now, _ := described.Column(old.Name)
		// A cast parses text to make JSON, and writes an instant in each query's zone.
		return old.Type == "VARCHAR" && now.Type == "JSON" || schema.IsZoned(old.Type) && (now.Type == "VARCHAR" || now.Type == "JSON")
	})
	if i < 0 {
		return nil
	}
	segments, err := m.segmentsOf(ctx, table, v.version)
	for _, line := range segments {
		if !line.Growing {
			return fmt.Errorf("column %q has been committed as %s, whose values its new type would change: give the field a new name", was.Columns[i].Name, was.Columns[i].Type)
		}
	}
	return err
}

// checkDeclared refuses a description under which routers would skip the wrong segments.
func (m *Mirror) checkDeclared(ctx context.Context, v view, table string, described *schema.Table) error {
	settings := v.settings[table]
	switch _, _, hybrid := plan.HalvesOf(settings); {
	case hybrid:
		return errors.New("a hybrid table has the columns of its halves")
	case settings[settingSource] != "":
		return fmt.Errorf("it has the columns of its folder: %w", errOwnTable)
	}
	segments, err := m.segmentsOf(ctx, table, v.version)
	for name, line := range segments {
		content, _ := schema.ParseContent(line.Content) // With an error it names no column.
		if !content.Suits(described, line.Start != nil || line.End != nil, line.Partition != nil) {
			return fmt.Errorf("the bounds of segment %q are of other columns; %w", name, errBounds)
		}
	}
	return cmp.Or(err, v.checkHalves(table, described))
}

// checkHalves refuses a description under which a hybrid table could no longer be read.
func (v view) checkHalves(table string, described *schema.Table) error {
	for _, name := range slices.Sorted(maps.Keys(v.settings)) {
		history, live, hybrid := plan.HalvesOf(v.settings[name])
		if !hybrid || table != history && table != live {
			continue
		}
		halves := map[string]*schema.Table{}
		for _, half := range []string{history, live} {
			if recorded, err := schema.Of(v.settings[half]); err == nil {
				halves[half] = &recorded
			}
		}
		if len(halves) == 2 && schema.CheckHalves(halves[history], halves[live]) != nil {
			continue // It cannot be read now either, and this may be a step in mending it.
		}
		if halves[table] = described; len(halves) < 2 {
			continue
		}
		if err := schema.CheckHalves(halves[history], halves[live]); err != nil {
			return fmt.Errorf("the hybrid table %q could no longer be read, because of its half %q: %w; %w", name, history, err, errBounds)
		}
	}
	return nil
}

// blameTime names a new file whose time is not of the table's type, if there is one.
func (p *pass) blameTime(err error) error {
	recorded, _ := schema.Of(p.settings) // With an error any type is new.
	time, _ := recorded.Column(p.bounds.Time)
	for _, f := range p.data {
		if _, kind := f.Value(p.bounds.Time); kind != "" && kind != time.Type && p.removes(f.Name) {
			return fmt.Errorf("%q: %w", p.folder.URI(f.Name), err)
		}
	}
	return err
}

var errOwnTable = errors.New("give a stream a table of its own, and join the two as a hybrid table")

var errGrowing = fmt.Errorf("it has a growing segment: %w", errOwnTable)

// checkNoStream keeps a pass from dropping a growing segment, which no file stands for.
func (p *pass) checkNoStream() error {
	for _, line := range p.segments {
		if line.Growing {
			return errGrowing
		}
	}
	return nil
}
