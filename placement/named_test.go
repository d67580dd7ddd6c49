package placement

import (
	"fmt"
	"slices"
	"testing"
)

func TestAnEarlierVersionTakesPresentAddressesAndGainsNoServer(t *testing.T) {
	then, err := Empty(0).Seal(&Delta{Servers: []Server{
		{ID: 0, Name: "moved", Address: "old", Alive: true}, {ID: 1, Name: "died", Alive: true}, {ID: 2, Name: "returned"}, {ID: 3, Name: "retired", Alive: true},
	}})
	if err != nil {
		t.Fatal(err)
	}
	now, err := then.Seal(&Delta{Retire: []ServerID{3}, Servers: []Server{
		{ID: 0, Name: "moved", Address: "new", Alive: true}, {ID: 1, Name: "died"}, {ID: 2, Name: "returned", Address: "new", Alive: true}, {ID: 4, Name: "added", Alive: true},
	}})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for s := range then.WithServersOf(now).Servers() {
		got = append(got, fmt.Sprint(s.Name, " ", s.State(), " ", s.Address))
	}
	if want := []string{"moved up new", "died down ", "returned down new", "retired down "}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
