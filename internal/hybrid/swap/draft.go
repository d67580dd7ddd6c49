package swap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/plan"
)

// Terms are what the operator says of a hybrid table.
type Terms struct {
	Table string
	// Keep names segments that share no row with the other half, as the change leaves it. They stay, and are read whole.
	Keep []string
	// Force is as for a change. It waives nothing that this package checks.
	Force bool
}

// Report says what a change does.
type Report struct {
	Version uint64  `json:"version"` // That it made, or in a dry run that it was worked out on.
	Added   int     `json:"added"`
	Aside   []Aside `json:"aside"`
}

// Aside is a side table.
type Aside struct {
	Table    string `json:"table"`
	Of       string `json:"of"`
	Segments int    `json:"segments"`
}

// Draft is a change, and the one version of the store that it was worked out on.
type Draft struct {
	Report
	Change client.Change

	terms   Terms
	store   *client.Store
	cluster client.Cluster
	version uint64

	whole         map[string]string // The hybrid table's settings.
	history, live table
	historyGains  client.Op // A table op.

	kept     map[client.SegmentRef]bool
	streams  []stream
	inTheWay []string
}

// table is empty if it does not exist.
type table struct {
	name     string
	settings map[string]string
	segments []client.Segment
}

// Maker is a [Swap] or a [Conversion].
type Maker interface {
	Change(context.Context, *client.Store) (*Draft, error)
}

// pauses lie between tries.
var pauses = backoff.Policy{First: 10 * time.Millisecond, Longest: time.Second}

// Commit makes the change. It works that out afresh for as long as a writer gets in first: a balancer may move the period's segments one by one.
func Commit(ctx context.Context, store *client.Store, m Maker) (Report, error) {
	for try := 1; ; try++ {
		d, err := m.Change(ctx, store)
		if err != nil {
			return Report{}, err
		}
		d.Version, err = store.Apply(ctx, d.Change)
		if refusalIn(err).Problem != "" {
			return d.Report, fmt.Errorf("servers load each segment that moves by its uri, so put back any file that has gone, and run this again; no row is lost meanwhile: %w", err)
		}
		if refusalIn(err).Code != refusal.Changed || !backoff.Sleep(ctx, pauses.Pause(try)) {
			return d.Report, err
		}
		if try%10 == 0 {
			slog.Warn("another writer, such as the balancer, keeps changing these segments, so this waits for it; stop that writer to go on sooner", "tries", try, "last", err)
		}
	}
}

// FailsToLoad is a [client.Store.GiveUp] for a change that waiting will not mend.
func FailsToLoad(reply *client.Error) bool { return refusalIn(reply).Problem != "" }

func refusalIn(err error) (no refusal.Error) {
	if reply, answered := errors.AsType[*client.Error](err); answered {
		_ = json.Unmarshal(reply.Body, &no) // Another body has no code.
	}
	return no
}

func (t Terms) begin(ctx context.Context, store *client.Store) (_ *Draft, err error) {
	d := &Draft{terms: t, store: store}
	if d.cluster, err = store.CurrentCluster(ctx); err != nil {
		return nil, err
	}
	d.version = d.cluster.Version
	d.Report = Report{Version: d.version, Aside: []Aside{}}
	d.Change = client.Change{IfVersion: &d.version, Shrink: true, Force: t.Force}
	d.whole, _ = d.settingsOf(t.Table)
	history, live, isHybrid := plan.HalvesOf(d.whole)
	if !isHybrid {
		return nil, fmt.Errorf("%q is not a hybrid table", t.Table)
	}
	// A pass of sync that took the history meanwhile would drop what a swap brings, so that names the setting.
	d.historyGains = setting(history, map[string]string{settingSource: ""})
	if d.history, err = d.read(ctx, history); err != nil {
		return nil, err
	}
	if d.live, err = d.read(ctx, live); err != nil {
		return nil, err
	}
	return d, d.checkHalves()
}

func (d *Draft) settingsOf(name string) (_ map[string]string, exists bool) {
	i := slices.IndexFunc(d.cluster.Tables, func(t client.Table) bool { return t.Name == name })
	if i < 0 {
		return nil, false
	}
	return d.cluster.Tables[i].Settings, true
}

func (d *Draft) read(ctx context.Context, name string) (_ table, err error) {
	settings, exists := d.settingsOf(name)
	t := table{name: name, settings: settings}
	if exists {
		t.segments, err = d.segmentsAt(ctx, name, &d.version)
	}
	return t, err
}

// segmentsAt takes an export's lines, in which a replica that is only loading is not switched off.
func (d *Draft) segmentsAt(ctx context.Context, table string, version *uint64) (segments []client.Segment, _ error) {
	lines, err := d.store.TableExport(ctx, table, version)
	if err != nil {
		return nil, err
	}
	defer lines.Close()
	for line, err := range lines.All() {
		if err != nil {
			return nil, err
		}
		if !line.Whole {
			segments = append(segments, line.Segment)
		}
	}
	return segments, nil
}

func (d *Draft) add(ops ...client.Op) { d.Change.Ops = append(d.Change.Ops, ops...) }

func setting(table string, settings map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
}

func (d *Draft) drop(segments []client.Segment) {
	for _, s := range segments {
		d.add(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: s.Table, Name: s.Name}})
	}
}

// sideSettings are those that say where a half's segments lie and how they are read. Its engine's own go with them.
var sideSettings = []string{plan.SettingReplicas, plan.SettingAgeTiers, plan.SettingPolicy, plan.SettingRequireZone, plan.SettingRequireTier, plan.SettingPreferZone, plan.SettingPreferTier}

// setAside lists some of a half's segments in a new side table, on the same servers.
func (d *Draft) setAside(half table, segments []client.Segment) {
	if len(segments) == 0 {
		return
	}
	side := fmt.Sprint(half.name, "_aside_", d.version)
	for _, s := range segments {
		s.Table = side
		d.add(client.Op{Op: client.OpAdd, Segment: s})
	}
	settings := map[string]string{}
	for key, value := range half.settings {
		if slices.Contains(sideSettings, key) || strings.HasPrefix(key, "x_") && !strings.HasPrefix(key, syncPrefix) && key != hybrid.SettingSwapped {
			settings[key] = value
		}
	}
	settings[hybrid.SettingAsideOf] = half.name
	d.add(setting(side, bounds.Under(bounds.SidePrefix, settings)))
	d.Aside = append(d.Aside, Aside{side, half.name, len(segments)})
}

// swapped returns the history's record of the times that were built apart, with one more period.
func (d *Draft) swapped(p Period) string {
	return hybrid.WithSwapped(d.history.settings[hybrid.SettingSwapped], p.Start, p.End)
}

// end says that the halves share no row, as the change leaves them.
func (d *Draft) end(ctx context.Context) error {
	d.add(client.Op{Op: client.OpBackfill, Segment: client.Segment{Table: d.terms.Table}})
	if d.cluster.Format >= upgrade.Format6 {
		return nil
	}
	state, err := d.store.CheckUpgrade(ctx)
	if err != nil {
		return err
	}
	// The last release's members do not guard such a change.
	for _, node := range state.Unready {
		if node.Kind == "member" {
			return fmt.Errorf("%s %q must first run this build: %s", node.Kind, node.Name, node.Why)
		}
	}
	return nil
}
