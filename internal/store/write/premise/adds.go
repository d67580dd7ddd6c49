package premise

import (
	"encoding/binary"
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/placement"
)

// The store lists each table's adds since it last lost data, so that a prune whose base has left the log can
// still tell which segments came later. Ids cannot tell it: a low one may commit late, or come back by a revert.
//
// An add rewrites only the list's last page. Full pages outlast their list, to be overwritten by the
// next, since to delete them would take time in proportion to the table.

// addsPerPage keeps what a version carries to about 100 bytes.
const addsPerPage = 32

func factAdds(table string) string { return "data-adds/" + table }

func factAddsPage(table string, n uint64) string {
	return fmt.Sprintf("data-adds-page/%d/%s", n, table)
}

// Add is how a segment came to its table.
type Add struct {
	ID       placement.SegmentID
	Version  uint64
	Imported bool
}

// addList is the head of a table's list.
type addList struct {
	after uint64 // It has every add after this version.
	full  uint64 // The number of pages before the last.
	last  []Add
}

func addListOf(s *placement.Snapshot, table string) (_ addList, found bool) {
	in := varint.NewCursor([]byte(s.Fact(factAdds(table))))
	list := addList{after: in.Uint(), full: in.Uint()}
	list.last = decodeAdds(in.Rest())
	return list, in.Err() == nil
}

// OnlyAddsSince returns the segments that a table has gained after a version, if the record shows that nothing else has changed its data.
func OnlyAddsSince(s *placement.Snapshot, table string, base uint64) (_ map[placement.SegmentID]Add, shown bool) {
	list, found := addListOf(s, table)
	if !found || base < max(list.after, DataOf(s, table).Taken) {
		return nil, false
	}
	adds := map[placement.SegmentID]Add{}
	for page, n := list.last, list.full; ; n-- {
		for _, add := range page {
			if add.Version > base {
				adds[add.ID] = add
			}
		}
		if n == 0 || page[0].Version <= base {
			return adds, true
		}
		page = decodeAdds([]byte(s.Fact(factAddsPage(table, n-1))))
	}
}

// listAdds returns the facts that list the new segments of td, which is to follow head and takes no data.
func listAdds(head *placement.Snapshot, td *placement.TableDelta, by Job) (facts []placement.Fact) {
	list, found := addListOf(head, td.Name)
	if !found {
		list.after = DataOf(head, td.Name).Changed()
	}
	table := head.Table(td.Name)
	for i := range td.Put {
		if _, existed := table.Lookup(td.Put[i].Name); existed {
			continue
		}
		if len(list.last) == addsPerPage {
			facts = append(facts, placement.Fact{Key: factAddsPage(td.Name, list.full), Value: string(appendAdds(nil, list.last))})
			list.full++
			list.last = list.last[:0]
		}
		list.last = append(list.last, Add{td.Put[i].ID, head.Version() + 1, by.IsImport()})
	}
	value := binary.AppendUvarint(binary.AppendUvarint(nil, list.after), list.full)
	return append(facts, placement.Fact{Key: factAdds(td.Name), Value: string(appendAdds(value, list.last))})
}

// endAdds returns the fact that ends a table's list, if it has one.
func endAdds(head *placement.Snapshot, table string) []placement.Fact {
	if head.Fact(factAdds(table)) == "" {
		return nil
	}
	return []placement.Fact{{Key: factAdds(table)}}
}

// forgetAdds is [endAdds] for a table that is dropped, and deletes its pages too.
func forgetAdds(head *placement.Snapshot, table string) []placement.Fact {
	facts := endAdds(head, table)
	for n := uint64(0); head.Fact(factAddsPage(table, n)) != ""; n++ {
		facts = append(facts, placement.Fact{Key: factAddsPage(table, n)})
	}
	return facts
}

// appendAdds writes each as its difference from the one before.
func appendAdds(page []byte, adds []Add) []byte {
	var last Add
	for _, add := range adds {
		step := (add.Version - last.Version) << 1
		if add.Imported {
			step |= 1
		}
		page = binary.AppendVarint(binary.AppendUvarint(page, step), int64(add.ID-last.ID))
		last = add
	}
	return page
}

func decodeAdds(page []byte) (adds []Add) {
	var last Add
	for in := varint.NewCursor(page); in.Len() > 0; {
		step := in.Uint()
		last = Add{last.ID + uint64(in.Int()), last.Version + step>>1, step&1 == 1}
		adds = append(adds, last)
	}
	return adds
}
