package traffic

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/client"
)

// Paging names the operation that takes leases.
const Paging = "page"

// page goes on reading one version, through any router, or else begins on one of any age. Most are recent.
func (c *caller) page() error {
	if c.paged == 0 || c.oneIn(8) {
		c.paged = c.exports[max(0, len(c.exports)-1-c.IntN(1<<c.IntN(5)))].Version
	}
	err := c.readPage()
	if err != nil {
		c.paged = 0
	}
	return err
}

func (c *caller) readPage() error {
	until := time.Now()
	if c.oneIn(2) { // Otherwise that is left to the router.
		lease, err := patiently(func(ctx context.Context) (client.Lease, error) { return c.Store.Lease(ctx, c.paged) })
		if err != nil {
			return err
		}
		until = until.Add(time.Duration(lease.LastsMS) * time.Millisecond)
	}
	router := pick(c, c.world.Routers)
	view, err := router.Pin(c.paged, until)
	if err != nil {
		return err
	}
	for table := range view.Snapshot.Tables() {
		router.ReadVersion(table.Name(), c.paged)
	}
	return nil
}
