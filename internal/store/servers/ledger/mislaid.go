package ledger

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A copy is mislaid if its server lacks it although it is not known to have been unloaded: its volume may be away.
// To keep entries for them would let a wiped server's grow for ever. So a server has one record of them for each table,
// which names no successors. Every segment of the tables that had some takes their place.

const mislaidPrefix = Prefix + "mislaid/"

// mislaid sums up one server's mislaid copies of one table.
type mislaid struct {
	Last   placement.SegmentID `json:"last"`   // None has a higher id.
	Tables []string            `json:"tables"` // That had their successors, in order.
}

func (m mislaid) with(other mislaid) mislaid {
	return mislaid{max(m.Last, other.Last), slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Tables, other.Tables))))}
}

// mislaidKey gives, for no table, the prefix of all the server's keys.
func mislaidKey(server placement.ServerID, table string) string {
	return mislaidPrefix + strconv.FormatUint(uint64(server), 10) + "/" + table
}

// Mislaid gathers the copies that one revision or amendment finds to be mislaid.
type Mislaid map[shelf]mislaid

type shelf struct {
	server placement.ServerID
	table  string
}

func shelfOf(key string) shelf {
	digits, table, _ := strings.Cut(strings.TrimPrefix(key, mislaidPrefix), "/")
	server, err := strconv.ParseUint(digits, 10, 32)
	must(err)
	return shelf{placement.ServerID(server), table}
}

// Add takes a server's copy of an entry. One that was only dropped is of no use if it returns.
func (all Mislaid) Add(s *Scales, e *Entry, server placement.ServerID) {
	var tables []string
	own := s.snapshot.Table(e.Table)
	if _, named := own.Lookup(e.Name); named || e.IsRange() && own != nil {
		tables = append(tables, e.Table)
	}
	for _, later := range s.covering(e.Ref, e.Version) {
		for _, end := range later.Ends {
			tables = append(tables, s.tablesOf(end)...)
		}
	}
	if at := (shelf{server, e.Table}); len(tables) > 0 {
		all[at] = all[at].with(mislaid{e.LastID(), tables})
	}
}

// AddListed takes a listed copy that its server lacks. It will load another, whose unload says nothing of the first.
func (all Mislaid) AddListed(server placement.ServerID, table string, id placement.SegmentID) {
	at := shelf{server, table}
	all[at] = all[at].with(mislaid{id, []string{table}})
}

// Follow widens each record, old or new, by the tables to which the ledger's entries lead from its own.
// A successor may be replaced in another table, and that entry will not last as long as the record.
func (all Mislaid) Follow(s *Scales) {
	heirs := s.heirs()
	if len(heirs) == 0 {
		return
	}
	records := maps.Clone(all)
	for key, value := range s.snapshot.Facts(mislaidPrefix) {
		at := shelfOf(key)
		records[at] = records[at].with(decode[mislaid](value))
	}
	for at, m := range records {
		tables := slices.Clone(m.Tables)
		for i := 0; i < len(tables); i++ {
			for heir := range heirs[tables[i]] {
				if !slices.Contains(tables, heir) {
					tables = append(tables, heir)
				}
			}
		}
		if len(tables) > len(m.Tables) {
			all[at] = m.with(mislaid{Tables: tables})
		}
	}
}

// heirs returns, for each table, the others that have successors of its entries.
func (s *Scales) heirs() map[string]map[string]bool {
	heirs := map[string]map[string]bool{}
	for e := range All(s.snapshot) {
		for _, end := range e.Ends {
			for _, table := range s.tablesOf(end) {
				if table == e.Table {
					continue
				}
				if heirs[e.Table] == nil {
					heirs[e.Table] = map[string]bool{}
				}
				heirs[e.Table][table] = true
			}
		}
	}
	return heirs
}

// tablesOf returns those of a version's successors.
func (s *Scales) tablesOf(version placement.Version) []string {
	if _, known := s.tables[version]; !known {
		names := map[string]bool{}
		for _, of := range successorsOf(s.snapshot, version) {
			names[of.Table] = true
		}
		s.tables[version] = slices.Collect(maps.Keys(names))
	}
	return s.tables[version]
}

// Edits returns what records them. It must be committed no later than the end of their entries.
func (all Mislaid) Edits() (edits []Edit) {
	for at, m := range all {
		edits = append(edits, func(head *placement.Snapshot) placement.Fact {
			fact := placement.Fact{Key: mislaidKey(at.server, at.table)}
			if _, exists := head.Server(at.server); exists {
				fact.Value = encode(m.with(decode[mislaid](head.Fact(fact.Key))))
			}
			return fact
		})
	}
	return edits
}

// forgetMislaid returns the facts that end a retired server's records.
func forgetMislaid(head *placement.Snapshot, server placement.ServerID) (facts []placement.Fact) {
	for key := range head.Facts(mislaidKey(server, "")) {
		facts = append(facts, placement.Fact{Key: key})
	}
	return facts
}

// WeakestOfMislaid returns the weakest of all that may stand in for a server's mislaid copies.
func (s *Scales) WeakestOfMislaid(server placement.ServerID) Verdict {
	v := Verdict{Reach: Whole}
	for _, value := range s.snapshot.Facts(mislaidKey(server, "")) {
		v = v.with(s.weighMislaid(decode[mislaid](value)))
	}
	return v
}

// WeakestOfAll returns the weakest segment of any table. After a restore, those on
// external servers alone count too: it may have undone a move from there, or forgotten a copy's entry.
func (s *Scales) WeakestOfAll() Verdict {
	for t := range s.snapshot.Tables() {
		if v := s.weighRange(wholeOf(t.Name())); v.Reach == Nowhere {
			return v
		}
	}
	if RollCallOf(s.snapshot) == SinceRestore {
		if examples := onlyExternal(s.snapshot); len(examples) > 0 {
			return Verdict{Ref: examples[0], Reach: Nowhere}
		}
	}
	return Verdict{Reach: Whole}
}

// onlyExternal returns, for each table that has any, a segment that is listed on external servers alone.
func onlyExternal(head *placement.Snapshot) (examples []Ref) {
	fleet := copies.FleetOf(head)
	for t := range head.Tables() {
		scan(t, func(b *placement.Batch, g placement.Group, i int) bool {
			external := fleet.OnlyExternal(copies.OfGroup(b, g))
			if external {
				examples = append(examples, Ref{Table: t.Name(), Name: b.Name(i), ID: b.IDs[i]})
			}
			return !external
		})
	}
	return examples
}

func wholeOf(table string) successor { return successor{Ref: Ref{Table: table, Last: math.MaxUint64}} }

// weighReturned is for a copy that no version's entry names. It may be a mislaid one, whose volume is back.
func (s *Scales) weighReturned(server placement.ServerID, ref Ref) Verdict {
	m := decode[mislaid](s.snapshot.Fact(mislaidKey(server, ref.Table)))
	if ref.ID > m.Last {
		m = mislaid{}
	}
	if !Accounted(s.snapshot, server) || RollCallOf(s.snapshot) != NotDue { // It may be from before the ledger.
		m.Tables = append(m.Tables, ref.Table)
	}
	return s.weighMislaid(m)
}

func (s *Scales) weighMislaid(m mislaid) Verdict {
	v := Verdict{Reach: Whole}
	for _, table := range m.Tables {
		v = v.with(s.weighTable(table))
		for _, hybrid := range s.snapshot.TablesSetTo(plan.SettingLiveTable, table) { // Its rows may have been handed over since.
			history, _, _ := plan.HalvesOf(s.snapshot.Table(hybrid).Settings())
			v = v.with(s.weighTable(history))
		}
	}
	return v
}

func (s *Scales) weighTable(table string) Verdict {
	return once(&s.shared.tables, table, func() Verdict { return s.weighRange(wholeOf(table)) })
}
