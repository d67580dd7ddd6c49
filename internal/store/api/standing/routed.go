package standing

import (
	"maps"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/routers"
	"github.com/tidemark/tidemark/placement"
)

// Routed says which zones have a router, and for which tables. The zero value knows of none, so any zone may have one.
type Routed struct {
	zones  map[string]bool
	routes map[route]bool
	unsure bool // Some router does not say where it is.
}

// route has no table for a router that follows all.
type route struct{ zone, table string }

// RoutedIn counts a router that was killed, and not one that was retired.
func RoutedIn(sightings []routers.Sighting) Routed {
	r := Routed{zones: map[string]bool{}, routes: map[route]bool{}}
	for _, router := range routers.Merge(sightings) {
		if router.Kind == "" && router.Zone == "" {
			r.unsure = r.unsure || !router.NoQueries
			continue
		}
		r.zones[router.Zone] = true
		if len(router.Tables) == 0 {
			r.routes[route{zone: router.Zone}] = true
		}
		for _, table := range router.Tables {
			r.routes[route{router.Zone, table}] = true
		}
	}
	return r
}

// Equal reports whether two say the same.
func (r Routed) Equal(other Routed) bool {
	return r.unsure == other.unsure && maps.Equal(r.routes, other.routes)
}

func (r Routed) mayHave(zone string) bool { return r.unsure || len(r.zones) == 0 || r.zones[zone] }

// reading returns the zones that are known to have a router for a table.
func (r Routed) reading(head *placement.Snapshot, table string) map[string]bool {
	zones := map[string]bool{}
	for _, name := range append(hybrid.Over(head, table), table, "") {
		for zone := range r.zones {
			if zone != "" && r.routes[route{zone, name}] {
				zones[zone] = true
			}
		}
	}
	return zones
}
