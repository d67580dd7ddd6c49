package schema

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAWiderTypeKeepsAZone(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	for _, c := range [][3]string{
		{"TIMESTAMP_NS", Instant, NanoInstant}, {Instant + "[]", "TIMESTAMP_NS[]", NanoInstant + "[]"}, {"TIMESTAMP", NanoInstant, NanoInstant},
		{NanoInstant, "TIMESTAMP_NS", NanoInstant}, {"TIMESTAMP", Instant, Instant}, {"TIMESTAMP_MS", Instant, Instant}, {"DATE", NanoInstant, NanoInstant},
		{"TIMESTAMP_MS", NanoInstant, NanoInstant}, {Instant, NanoInstant, NanoInstant}, {"TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_NS"}, {Instant, "VARCHAR", "VARCHAR"},
	} {
		for first := range 2 {
			if got, err := Widen(t.Context(), conn, c[first], c[1-first]); got != c[2] {
				t.Errorf("%s with %s: got %q, %v", c[first], c[1-first], got, err)
			}
		}
	}
}
