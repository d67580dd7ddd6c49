package traffic

import (
	"context"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

// Measuring names the operation that has tables keep bounds.
const Measuring = "measure"

// measure checks some segments' bounds, and may have a table measured afresh. It returns nil if it met any.
func (c *caller) measure() error {
	segments := c.segments(anySegment)
	if len(segments) == 0 {
		return errNoChoice
	}
	err := errNoChoice
	for range 8 {
		s := pick(c, segments)
		found, _ := patiently(func(ctx context.Context) (client.Location, error) { return c.Store.Locate(ctx, s.Table, s.Name, nil) })
		if c.world.CheckBounds(found) {
			err = nil
		}
	}
	if c.oneIn(2) {
		settings := map[string]string{bounds.Setting: pick(c, []string{"a", "b", "a,b", ""})}
		_, _ = c.Apply(model.Intent{}, client.Op{Op: client.OpTable, Segment: client.Segment{Table: pick(c, segments).Table}, Settings: settings})
	}
	return err
}
