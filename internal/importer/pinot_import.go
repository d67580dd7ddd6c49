package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer/pinot"
	"github.com/tidemark/tidemark/plan"
)

// pinotImport is an import of a view that takes more than its lines: settings
// from Pinot's other files, or a check of what it would prune.
type pinotImport struct {
	*placement
	store   *client.Store
	options client.ImportOptions
	spool   bytes.Buffer            // The view, as compressed JSON Lines. A container may have no folder to write in.
	stored  map[string]client.Table // The store's tables, beforehand.
}

// convertAndImport converts the whole view first, since what must be
// committed before its segments is known only at its end.
func (p *placement) convertAndImport(ctx context.Context, store *client.Store, o client.ImportOptions) (none client.ImportProgress, err error) {
	im := &pinotImport{placement: p, store: store, options: o, stored: map[string]client.Table{}}
	packer := s2.NewWriter(&im.spool, s2.WriterConcurrency(1))
	if err := errors.Join(p.writeLines(packer), packer.Close()); err != nil {
		return none, fmt.Errorf("%s: %w", p.Path, err)
	}
	cluster, err := store.CurrentCluster(ctx)
	if err != nil {
		return none, err
	}
	for _, t := range cluster.Tables {
		im.stored[t.Name] = t
	}
	return im.commit(ctx)
}

func (im *pinotImport) commit(ctx context.Context) (done client.ImportProgress, err error) {
	schemes, err := im.changedSchemes()
	if err != nil {
		return done, err
	}
	replaced, err := im.countReplaced(ctx)
	if err != nil {
		return done, err
	}
	first := slices.Concat(schemes, im.grownSlacks())

	// A view cannot tell a deleted segment from one whose servers are all down.
	blindPrune := im.options.Prune && !im.options.Force && len(im.IdealState)+len(im.Metadata) == 0
	var checked client.ImportProgress
	if len(first) > 0 || blindPrune {
		checked, err = im.check(ctx)
		if err != nil || im.options.DryRun {
			return checked, err
		}
	}
	if blindPrune && checked.Removed > replaced {
		return done, fmt.Errorf("--prune would remove segments that the view lacks (%d), and their servers may only be down: "+
			"fetch /tables/TABLE/idealstate from the controller and give it with --ideal-state, or give --force", checked.Removed-replaced)
	}
	if len(first) > 0 {
		if _, err := im.store.Apply(ctx, client.Change{Ops: first, Force: im.options.Force}); err != nil {
			return done, err
		}
	}

	done, err = im.store.Import(ctx, im.converted(), im.options)
	if err != nil || im.options.DryRun {
		return done, err
	}

	// A new table takes settings only once it has a segment.
	var settings []client.Op
	for _, t := range im.tables {
		if t.Segments > 0 && len(t.Settings) > 0 {
			settings = append(settings, settingsOp(t))
		}
	}
	joins, notes := pinot.Join(im.tables, im.stored)
	im.notes = notes
	// The store may refuse a join, and the halves need their settings all the same.
	for _, ops := range [][]client.Op{settings, joins} {
		if len(ops) > 0 && err == nil {
			done.Version, err = im.store.Apply(ctx, client.Change{Ops: ops, Force: im.options.Force})
		}
	}
	return done, err
}

func settingsOp(t pinot.Table) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: t.Name}, Settings: t.Settings}
}

// changedSchemes returns the settings of each table whose partitioning has
// changed. They must be in place before any segment that follows them is.
func (im *pinotImport) changedSchemes() (ops []client.Op, err error) {
	for _, t := range im.tables {
		old := im.stored[t.Name].Settings
		if was, now := old[pinot.SettingColumn], t.Settings[pinot.SettingColumn]; was != "" && now != "" && was != now {
			return nil, fmt.Errorf("table %q is partitioned by column %q in the store, and by %q in the metadata: import it once with --partition-column=%s --prune first",
				t.Name, was, now, pinot.NoPartitions)
		}
		count := t.Settings[plan.SettingPartitionCount]
		same := count == old[plan.SettingPartitionCount] && t.Settings[plan.SettingPartitionFunction] == old[plan.SettingPartitionFunction]
		if count != "" && old[plan.SettingPartitionCount] != "" && !same {
			ops = append(ops, settingsOp(t))
		}
	}
	return ops, nil
}

// grownSlacks returns each end slack that has grown. Were the segments that need it
// to come first, they would move a hybrid table's boundary too far meanwhile.
func (im *pinotImport) grownSlacks() (ops []client.Op) {
	for _, t := range im.tables {
		stored, exists := im.stored[t.Name]
		was, _ := time.ParseDuration(stored.Settings[plan.SettingEndSlack]) // Unset is 0.
		if now, _ := time.ParseDuration(t.Settings[plan.SettingEndSlack]); exists && now > was {
			t.Settings = map[string]string{plan.SettingEndSlack: now.String()}
			ops = append(ops, settingsOp(t))
		}
	}
	return ops
}

// countReplaced counts the store's segments that Pinot has replaced. They must be pruned.
func (im *pinotImport) countReplaced(ctx context.Context) (replaced int, _ error) {
	skipped := map[string]map[string]bool{}
	for _, t := range im.tables {
		if len(t.Skipped) > 0 && im.stored[t.Name].Name != "" {
			skipped[t.Name] = t.Skipped
		}
	}
	if len(skipped) == 0 {
		return 0, nil
	}
	stored, err := im.store.Placement(ctx, nil)
	if err != nil {
		return 0, err
	}
	for s, err := range stored.All() {
		switch {
		case err != nil:
			return 0, err
		case !skipped[s.Table][s.Name]:
		case !im.options.Prune:
			return 0, fmt.Errorf("the store has segment %q of table %q, which Pinot has replaced, so its rows would count twice: give --prune", s.Name, s.Table)
		default:
			replaced++
		}
	}
	return replaced, nil
}

// check is a dry run, as if the tables already had their new partition counts.
func (im *pinotImport) check(ctx context.Context) (client.ImportProgress, error) {
	body, w := io.Pipe()
	defer body.Close()
	go func() {
		out := json.NewEncoder(w)
		_ = w.CloseWithError(im.eachConverted(func(s client.Segment) error {
			count, err := strconv.Atoi(im.stored[s.Table].Settings[plan.SettingPartitionCount])
			if err == nil && s.Partition != nil && int(*s.Partition) >= count {
				s.Partition = nil
			}
			return out.Encode(s)
		}))
	}()
	o := im.options
	o.DryRun, o.Progress = true, nil
	return im.store.Import(ctx, body, o)
}

func (im *pinotImport) converted() io.Reader { return s2.NewReader(bytes.NewReader(im.spool.Bytes())) }

func (im *pinotImport) eachConverted(use func(client.Segment) error) error {
	for lines := json.NewDecoder(im.converted()); ; {
		var s client.Segment
		err := lines.Decode(&s)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = use(s)
		}
		if err != nil {
			return err
		}
	}
}
