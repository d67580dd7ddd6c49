package balance

import (
	"cmp"
	"slices"
	"time"
)

// takers is the servers that may get a copy in this plan. Each gets at most one.
type takers struct {
	fleet *fleet
	may   []bool // By id.
	// bySite has them in the order of their price as the plan began, less the table's part of it.
	bySite map[site][]taker
}

// taker is a server, with the least that it may charge.
type taker struct {
	id    serverID
	price float64
}

func compareTakers(a, b taker) int {
	return cmp.Or(cmp.Compare(a.price, b.price), cmp.Compare(a.id, b.id))
}

func (f *fleet) takers() *takers {
	t := &takers{fleet: f, may: make([]bool, len(f.servers)), bySite: map[site][]taker{}}
	for i := range f.servers {
		// A copy helps only once it is loaded, so it goes where it can start soon. Paced loads alone leave room for it.
		s, id := &f.servers[i], serverID(i)
		if s.role == open && !s.lastResort() && s.reported > 0 && f.roomWithin(s, 2*time.Second) > 0 && s.fullness(0) < f.mostFullness() {
			t.may[id] = true
			t.bySite[s.site] = append(t.bySite[s.site], taker{id, s.fullness(0) + busyPrice*s.busy()})
		}
	}
	for _, some := range t.bySite {
		slices.SortFunc(some, compareTakers)
	}
	return t
}

func (t *takers) remove(id serverID) {
	at := t.fleet.servers[id].site
	t.may[id] = false
	t.bySite[at] = slices.DeleteFunc(t.bySite[at], func(other taker) bool { return other.id == id })
}

// cheapest finds the server for a table's hot data, at some sites and apart from those that hold it.
// The table's part of a price is never negative, so it looks at only the first few of each site.
func (t *takers) cheapest(table *table, sites []site, holders []serverID) (id serverID, found bool) {
	var least float64
	for _, at := range sites {
		for _, s := range t.bySite[at] {
			if found && s.price > least {
				break
			}
			price := s.price + t.fleet.tablePrice(table, s.id)
			if (!found || price < least || price == least && s.id < id) && !slices.Contains(holders, s.id) {
				id, least, found = s.id, price, true
			}
		}
	}
	return id, found
}
