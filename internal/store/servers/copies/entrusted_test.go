package copies

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
)

func TestALabelLosesNoNameAndStaysSmall(t *testing.T) {
	name := rapid.StringOfN(rapid.RuneFrom([]rune("ab :%+\né")), 1, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		var servers [2]placement.Server
		all := map[string]bool{}
		for i, names := range rapid.SliceOfN(rapid.SliceOfN(name, 1, 30), 1, 8).Draw(t, "changes") {
			servers[i%2] = Entrust(servers[i%2], "t", NamesOf(names...))
			for _, name := range names {
				all[name] = true
			}
		}
		entrusted := Entrusted{}
		entrusted.Add(servers[0])
		entrusted.Add(servers[1])
		set := entrusted["t"]
		for name := range all {
			if !set.Has(name) {
				t.Fatalf("%q lacks %q", set, name)
			}
		}
		if other := name.Draw(t, "other"); len(set) > maxSpans || len(all) <= maxSpans && set.Has(other) != all[other] {
			t.Fatalf("%d names made %q, asked for %q", len(all), set, other)
		}
	})
}

func TestALabelThatCannotBeReadCoversEveryName(t *testing.T) {
	server := Entrust(placement.Server{Attrs: placement.Attrs{entrustedLabel + "t": "true"}}, "t", NamesOf("s"))
	entrusted := Entrusted{}
	if entrusted.Add(server); !entrusted["t"].Has("\U0010ffff") || !entrusted["t"].Has("!") {
		t.Errorf("it has only %q", entrusted["t"])
	}
}
