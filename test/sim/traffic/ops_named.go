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
	until, request := time.Now(), client.LeaseRequest{Version: c.paged}
	if c.oneIn(2) { // An old version is then leased for that table alone.
		request.Tables = c.world.Routers[0].SomeTable(c.IntN)
	}
	if c.oneIn(2) { // Otherwise that is left to the router.
		leases, err := patiently(func(ctx context.Context) (client.Leases, error) { return c.Store.Lease(ctx, request) })
		if err != nil {
			return err
		}
		lease, _ := leases.Serving(request)
		until = until.Add(time.Duration(lease.LastsMS) * time.Millisecond)
	}
	router := pick(c, c.world.Routers)
	view, err := router.Pin(c.paged, until, request.Tables...)
	if err != nil {
		return err
	}
	for table := range view.Snapshot.Tables() {
		if request.Tables == nil || table.Name() == request.Tables[0] {
			router.ReadVersion(table.Name(), c.paged)
		}
	}
	return nil
}
