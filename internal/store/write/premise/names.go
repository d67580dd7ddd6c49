package premise

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/placement"
)

// The store lists the latest names whose data each table's versions changed. Moves and other tables
// take no room in that list, so it reaches much further back than the log.
//
// The list says which versions it covers. It starts afresh after any that it lacks: a switch
// of generations, a restore, or one made by an earlier build.

const (
	namesPerPage = 16
	// A list keeps as many names as its table has segments, within these bounds.
	leastNames, mostNames = 1 << 12, 1 << 17
)

func factNames(table string) string { return "data-names/" + table }

func factNamesPage(table string, n uint64) string {
	return fmt.Sprintf("data-names-page/%d/%s", n, table)
}

// shortName is a hash of a name. A clash makes an untouched name seem changed.
type shortName [6]byte

func shorten(name string) shortName {
	sum := xxh3.HashString128(name).Bytes()
	return shortName(sum[:])
}

// nameChange says that a version changed the data under a name, or what is said of it.
type nameChange struct {
	name    shortName
	version uint64
	growth  growth
}

// growth says whether a name became a growing segment's, or ceased to be one.
type growth uint8

const (
	growthKept growth = iota
	growthBegan
	growthEnded

	growthBits = 2
)

func growthOf(was, is bool) growth {
	switch {
	case was == is:
		return growthKept
	case is:
		return growthBegan
	}
	return growthEnded
}

// nameList is the head of a table's list.
type nameList struct {
	after, through uint64 // It has every change between these versions.
	first, next    uint64 // Its full pages have the numbers from first up to next.
	last           []nameChange
}

func nameListOf(s *placement.Snapshot, table string) nameList {
	in := varint.NewCursor([]byte(s.Fact(factNames(table))))
	list := nameList{after: in.Uint(), through: in.Uint(), first: in.Uint(), next: in.Uint()}
	list.last = decodeNames(in.Rest())
	if changed := DataOf(s, table).Changed(); changed != list.through {
		list.after = changed
	}
	return list
}

// backward yields the changes that the list vouches for, latest first.
func (l nameList) backward(s *placement.Snapshot, table string) iter.Seq[nameChange] {
	return func(yield func(nameChange) bool) {
		for page, n := l.last, l.next; ; n-- {
			for _, change := range slices.Backward(page) {
				if change.version <= l.after || !yield(change) {
					return
				}
			}
			if n == l.first {
				return
			}
			page = decodeNames([]byte(s.Fact(factNamesPage(table, n-1))))
		}
	}
}

// ChangedNames has the names of one table whose data has changed since some version.
type ChangedNames map[shortName]uint64

// Last returns the last version that changed a name, or 0.
func (c ChangedNames) Last(name string) uint64 { return c[shorten(name)] }

// NamesChangedSince returns those of a table, if its list reaches back to the base.
func NamesChangedSince(s *placement.Snapshot, table string, base uint64) (_ ChangedNames, shown bool) {
	list := nameListOf(s, table)
	if base < list.after {
		return nil, false
	}
	changed := ChangedNames{}
	for change := range list.backward(s, table) {
		if change.version <= base {
			break
		}
		changed[change.name] = max(changed[change.name], change.version)
	}
	return changed, true
}

// GrewBeside returns one of some names that has ceased to grow since the youngest of some growing segments
// began, or "". If the table's list does not reach back to that, it searches all of the list, and shown is false.
func GrewBeside(s *placement.Snapshot, table string, names, growing []string) (name string, shown bool) {
	sought, beside := map[shortName]string{}, map[shortName]bool{}
	for _, name := range names {
		sought[shorten(name)] = name
	}
	for _, name := range growing {
		beside[shorten(name)] = true
	}
	for change := range nameListOf(s, table).backward(s, table) {
		switch {
		case change.growth == growthBegan && beside[change.name]:
			return "", true
		case change.growth == growthEnded && sought[change.name] != "":
			return sought[change.name], true
		}
	}
	return "", false
}

// listNames returns the facts that list what td changes. It is to follow head, and changes some data.
func listNames(head *placement.Snapshot, td *placement.TableDelta) (facts []placement.Fact) {
	table, list := head.Table(td.Name), nameListOf(head, td.Name)
	list.through = head.Version() + 1
	room := min(max(table.Len(), leastNames), mostNames)
	if td.Take || td.Drop || len(td.Remove)+len(td.Put) > room {
		list.after = list.through
	} else {
		list.last = append(list.last, nameChanges(table, td, list.through)...)
	}
	for ; len(list.last) > namesPerPage; list.last = list.last[namesPerPage:] {
		facts = append(facts, placement.Fact{Key: factNamesPage(td.Name, list.next), Value: string(appendNames(nil, list.last[:namesPerPage]))})
		list.next++
	}
	// One more page may go than came, so the list of a table that has shrunk follows by degrees.
	for range len(facts) + 1 {
		if int(list.next-list.first) <= room/namesPerPage+1 {
			break
		}
		key := factNamesPage(td.Name, list.first)
		for _, change := range decodeNames([]byte(head.Fact(key))) {
			list.after = max(list.after, change.version)
		}
		facts = append(facts, placement.Fact{Key: key})
		list.first++
	}
	var value []byte
	for _, n := range [...]uint64{list.after, list.through, list.first, list.next} {
		value = binary.AppendUvarint(value, n)
	}
	return append(facts, placement.Fact{Key: factNames(td.Name), Value: string(appendNames(value, list.last))})
}

// nameChanges puts the names that begin to grow last, since those never grew beside the ones that end.
func nameChanges(table *placement.Table, td *placement.TableDelta, version uint64) []nameChange {
	var changes, begun []nameChange
	note := func(name string, g growth) {
		if change := (nameChange{shorten(name), version, g}); g == growthBegan {
			begun = append(begun, change)
		} else {
			changes = append(changes, change)
		}
	}
	for _, name := range td.Remove {
		old, _ := table.Lookup(name)
		note(name, growthOf(old.Growing, false))
	}
	for i := range td.Put {
		if old, existed := table.Lookup(td.Put[i].Name); !existed || !sameData(&old, &td.Put[i]) {
			note(td.Put[i].Name, growthOf(old.Growing, td.Put[i].Growing))
		}
	}
	return append(changes, begun...)
}

// forgetNames returns the facts that delete the list of a table that is dropped.
func forgetNames(head *placement.Snapshot, table string) []placement.Fact {
	if head.Fact(factNames(table)) == "" {
		return nil
	}
	facts, list := []placement.Fact{{Key: factNames(table)}}, nameListOf(head, table)
	for n := list.first; n < list.next; n++ {
		facts = append(facts, placement.Fact{Key: factNamesPage(table, n)})
	}
	return facts
}

// appendNames writes each version as its difference from the one before.
func appendNames(page []byte, changes []nameChange) []byte {
	var version uint64
	for _, change := range changes {
		page = binary.AppendUvarint(page, (change.version-version)<<growthBits|uint64(change.growth))
		page = append(page, change.name[:]...)
		version = change.version
	}
	return page
}

func decodeNames(page []byte) (changes []nameChange) {
	var last nameChange
	for in := varint.NewCursor(page); in.Len() > 0; {
		step := in.Uint()
		last.version += step >> growthBits
		last.growth = growth(step & (1<<growthBits - 1))
		copy(last.name[:], in.Take(len(last.name)))
		changes = append(changes, last)
	}
	return changes
}
