package mirror

// A watcher keeps each of its tables' marks true, and renews one lease to say that it does. So one that dies or hangs shows as that lapses.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
)

const (
	renewEvery = 10 * time.Second
	// leaseLife is beyond [Config.Every]. It outlasts a restart, or an election in the store.
	leaseLife = 30 * time.Second
	// passPatience is how long a table's mark may go unchecked under a lease, beyond twice its last listing. A large bucket's is always slow.
	passPatience = 10 * time.Second
)

// Start makes the first pass of a watcher that also loads each plain folder, once.
func (m *Mirror) Start(ctx context.Context) ([]Result, error) {
	results, failure := m.once(ctx, starting)
	tables, v, _ := m.survey(ctx) // The pass has met any failure.
	return results, errors.Join(failure, m.renew(ctx, tables, v))
}

// Watch makes passes until ctx ends, and logs what they change or fail at. A slow table holds up no other.
func (m *Mirror) Watch(ctx context.Context) {
	var passes sync.WaitGroup
	defer passes.Wait()
	for began := time.Now(); ctx.Err() == nil; began = time.Now() {
		tables, v, err := m.survey(ctx)
		m.notices.failure(ctx, errors.Join(err, m.checkNames(err), m.renew(ctx, tables, v)))
		for _, t := range tables {
			if !t.busy.TryLock() {
				continue
			}
			passes.Go(func() {
				defer t.busy.Unlock()
				result, err := t.update(ctx, v, watching)
				t.notices.failure(ctx, err)
				if result.Put+result.Dropped > 0 {
					m.cfg.Logger.Info("synced", "table", t.name, "version", result.Version, "put", result.Put, "dropped", result.Dropped)
				}
			})
		}
		backoff.Sleep(ctx, m.cfg.Every-time.Since(began))
	}
}

// CheckWatch refuses data whose folders are all plain. It marks those that the last release was following, which would grow old in silence.
// Any other failure is left to [Mirror.Watch], which tries again.
func (m *Mirror) CheckWatch(ctx context.Context) error {
	tables, v, err := m.survey(ctx)
	mayFollow := func(t *table) bool {
		if _, err := lake.Head(ctx, t.folder); !errors.Is(err, lake.ErrNoLog) || v.settings[t.name][settingCommit] != "" {
			return true
		}
		children, err := t.folder.Children(ctx)
		hasManifest := slices.ContainsFunc(children, func(e source.Entry) bool { return e.Name == manifestName })
		return err != nil || hasManifest || m.cfg.AppendOnly.Has(t.name) || synced.MarkIn(v.settings[t.name]).Edition != ""
	}
	if err != nil || len(tables) == 0 || slices.ContainsFunc(tables, mayFollow) {
		return nil //nolint:nilerr // See above.
	}
	failure := fmt.Errorf("--watch has no table to follow in %s: %w", m.cfg.Data.URI(""), errors.Join(errPlain, m.checkNames(nil)))
	for _, t := range tables {
		if v.settings[t.name][synced.SettingMark] == "" {
			failure = errors.Join(failure, t.newPass(v, explicit, time.Now()).record(ctx, errPlain))
		}
	}
	return failure
}

func (cfg *Config) watcher() string {
	return fmt.Sprintf("%016x", xxh3.HashString(cfg.Data.URI("")+"\x00"+cfg.Table))
}

func (cfg *Config) isAnother(watcher string) bool { return watcher != "" && watcher != cfg.watcher() }

// keepsAnothers reports whether a table holds the lease of a live watcher of other data, such as of that table alone.
func (cfg *Config) keepsAnothers(v view, table string) bool {
	lease := v.leaseIn(table)
	return cfg.isAnother(lease.Watcher) && lease.Holds(time.Now())
}

func (m *Mirror) lease(now time.Time) synced.Lease {
	return synced.Lease{Watcher: m.cfg.watcher(), From: now.UnixMilli(), Until: now.Add(m.cfg.Every + leaseLife).UnixMilli()}
}

// keeperAmong returns the table that holds the lease. It keeps to the one that marks name, since a change rewrites them all.
func (m *Mirror) keeperAmong(v view) string {
	names := slices.Sorted(maps.Keys(m.tables))
	own := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !m.cfg.owns(v, name) || m.cfg.keepsAnothers(v, name) })
	for _, name := range own {
		if mark := synced.MarkIn(v.settings[name]); mark.Lease.Watcher == m.cfg.watcher() && slices.Contains(own, mark.Keeper) {
			return mark.Keeper
		}
	}
	return slices.Concat(own, names, []string{""})[0]
}

// renew extends the lease, if that is due and every table's mark is known to be true.
func (m *Mirror) renew(ctx context.Context, tables []*table, v view) error {
	now := time.Now()
	if !m.cfg.owns(v, v.keeper) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewEvery)
	defer cancel()
	allKnown := true
	for _, t := range tables {
		known, err := t.vouch(ctx, v, now)
		if err != nil {
			return fmt.Errorf("table %q: %w", t.name, err)
		}
		allKnown = allKnown && known
	}
	last := v.leaseIn(v.keeper)
	age := now.Sub(time.UnixMilli(last.From))
	if !allKnown || m.cfg.keepsAnothers(v, v.keeper) || last.Watcher == m.cfg.watcher() && age.Abs() < renewEvery {
		return nil
	}
	settings := placement.Attrs{synced.SettingLease: m.lease(now).String()}
	op := client.Op{Op: client.OpTable, Segment: client.Segment{Table: v.keeper}, Settings: settings}
	// The guard keeps it from making again a table that has been dropped.
	if _, err := m.cfg.Store.Apply(ctx, client.Change{Ops: []client.Op{op}, IfVersion: &v.version}); err != nil && !isOvertaken(err) {
		return fmt.Errorf("cannot renew its lease: %w", err)
	}
	return nil
}

// vouch reports whether a table's settings tell no better news than is known. It marks one whose pass is slow or hangs.
// It may run beside that pass.
func (t *table) vouch(ctx context.Context, v view, now time.Time) (bool, error) {
	settings, owed := v.settings[t.name], t.owedSince.Load()
	switch {
	case !t.cfg.owns(v, t.name), synced.MarkIn(settings).State != "", settings[settingPending] != "":
		return true, nil
	case owed == nil || now.Sub(*owed) < passPatience+2*time.Duration(t.lastWalk.Load()):
		return t.checked.Load(), nil
	}
	beside := &table{Mirror: t.Mirror, name: t.name, folder: t.folder}
	err := beside.newPass(v, watching, *owed).record(ctx, errors.New("sync has yet to finish listing or reading its files"))
	if isOvertaken(err) {
		return false, nil
	}
	return err == nil, err
}
