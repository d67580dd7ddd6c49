package stage

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Mirror returns d with what it does to each table done to that table's next
// generation too, so that a switch undoes no other writer's change.
//
// Where a job has staged other data under a name, or none, a change of replicas is
// not carried over. A change of data, or of what is said of it, is, and displaces what was staged.
func Mirror(head *placement.Snapshot, d *placement.Delta) *placement.Delta {
	var mirrored []placement.TableDelta
	for i := range d.Tables {
		td := &d.Tables[i]
		if td.Take || placement.IsStaged(td.Name) {
			continue
		}
		if staged := head.Staged(td.Name); staged != nil {
			mirrored = append(mirrored, mirror(head.Table(td.Name), staged, td))
		}
	}
	if len(d.Retire) > 0 {
		mirrored = append(mirrored, discardOn(head, d.Retire)...)
	}
	if len(mirrored) == 0 {
		return d
	}
	both := *d
	both.Tables = slices.Clone(d.Tables)
	for _, m := range mirrored {
		at := slices.IndexFunc(both.Tables, func(td placement.TableDelta) bool { return td.Name == m.Name })
		switch {
		case !m.Drop && m.Settings == nil && len(m.Put)+len(m.Remove) == 0:
		case at < 0:
			both.Tables = append(both.Tables, m)
		case m.Drop:
			both.Tables[at] = m
		default:
			// The roster amends replicas in both generations at once.
			m.Put = slices.Concat(m.Put, both.Tables[at].Put)
			both.Tables[at] = m
		}
	}
	return &both
}

func mirror(table, staged *placement.Table, td *placement.TableDelta) placement.TableDelta {
	m := placement.TableDelta{Name: staged.Name()}
	if td.Drop {
		m.Drop, m.Settings, m.Put = true, displaced(staged), td.Put
		return m
	}
	displaces := false
	for _, name := range td.Remove {
		old, _ := table.Lookup(name)
		displaces = displaces || !staged.Has(&old)
		if _, there := staged.Lookup(name); there {
			m.Remove = append(m.Remove, name)
		}
	}
	for _, s := range td.Put {
		switch old, existed := table.Lookup(s.Name); {
		case !existed:
			_, taken := staged.Lookup(s.Name)
			displaces = displaces || taken
		case staged.Has(&old):
		case old.ID == s.ID && SameDescription(&old, &s):
			continue
		default:
			displaces = true
		}
		m.Put = append(m.Put, s)
	}
	if displaces {
		m.Settings = displaced(staged)
	}
	return m
}

// SameDescription reports whether two forms of a segment say the same of its data.
func SameDescription(a, b *placement.Segment) bool {
	return a.Start == b.Start && a.End == b.End && a.Partition == b.Partition && a.Growing == b.Growing && a.Rows == b.Rows && a.Bytes == b.Bytes &&
		a.Content == b.Content && a.URI == b.URI
}

// discardOn gives up each next generation that counts on a server being retired.
func discardOn(head *placement.Snapshot, retired []placement.ServerID) (discards []placement.TableDelta) {
	isRetired := func(id placement.ServerID) bool { return slices.Contains(retired, id) }
	for staged := range head.StagedTables() {
		table := placement.TableOf(staged.Name())
		_, found := FindOwn(staged, head.Table(table), func(b *placement.Batch, g placement.Group) bool {
			return slices.ContainsFunc(b.Online(g), isRetired) || slices.ContainsFunc(b.Offline(g), isRetired)
		})
		if found {
			discards = append(discards, Discard(table))
		}
	}
	return discards
}

// FindOwn returns a segment that one generation has and the other lacks, from among
// the groups that match. It decodes no others.
func FindOwn(t, other *placement.Table, match func(*placement.Batch, placement.Group) bool) (s placement.Segment, found bool) {
	t.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			if !match(b, g) {
				continue
			}
			for i := g.From; i < g.To; i++ {
				s = b.Segment(int(i))
				if found = !other.Has(&s); found {
					return false
				}
			}
		}
		return true
	})
	return s, found
}
