package ingest

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

func TestASealedColumnTakesOnlyATypeInWhichItsValuesMeanTheSame(t *testing.T) {
	r := newRig(t, day)
	for _, c := range []struct {
		from, to string
		allowed  bool
	}{
		{"BIGINT", "DOUBLE", true}, {"BIGINT", "VARCHAR", true}, {"BIGINT", "JSON", true}, {"DATE", "TIMESTAMP", true},
		{schema.Instant, schema.NanoInstant, true}, {schema.NanoInstant, "VARCHAR", true},
		{"DOUBLE", "BIGINT", false}, {"VARCHAR", "JSON", false}, {"DATE", schema.Instant, false}, {"TIMESTAMP_NS", schema.NanoInstant, false},
	} {
		r.Types = []duck.Column{{Name: "x", Type: c.to}}
		for sealed := range 2 {
			r.table.segments = len(r.table.growing) + sealed
			err := r.giveTypes(r.ctx, &schema.Table{Columns: []duck.Column{{Name: "x", Type: c.from}}}, "")
			if refused := errors.As(err, new(mistake)); refused != (sealed > 0 && !c.allowed) {
				t.Errorf("from %s to %s, with %d sealed segments: %v", c.from, c.to, sealed, err)
			}
		}
	}
}
