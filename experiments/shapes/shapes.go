package main

import (
	"fmt"
	"net/http"
	"time"
)

// A shape is one kind of query, and how it is offered.
type shape struct {
	name    string
	servers int // that its table reaches
	// In the body, # becomes a counter, so that no run is shared. The default path is that of queries.
	path, body string
	// check judges an answer with status 200.
	check *checker
	// ask, if set, takes the place of those three. It panics at a wrong answer.
	ask func(c *http.Client, routerURL string, firstByte func()) error

	rate    float64 // a second, in an open loop; or 0 for back to back
	clients int     // or the most connections of an open loop; the default is 1
	least   time.Duration
	// timesPeak, if set, finds the peak rate first, and offers so many times that.
	timesPeak float64
	// beside runs meanwhile. The processor time is then that of both.
	beside *shape
}

func shapes() []shape {
	small := groups(6, 10)
	small.rate, small.clients = 750, 64

	large, mixed := groups(6, 100_000), small
	large.rate = 1 / 1.3
	mixed.name, mixed.beside, mixed.least = "6x10-beside-large", &large, 5*time.Second

	overload := groups(100, 1000)
	overload.name, overload.timesPeak, overload.clients, overload.least = "overload", 3, 4000, 8*time.Second

	return append([]shape{
		small, groups(6, 1000), groups(100, 1000), groups(6, 100_000), groups(100, 10_000), groups(600, 4096),
		asArrow(small), asArrow(groups(6, 1000)), asArrow(groups(100, 1000)), asArrow(groups(6, 100_000)),
		newest(100, 1000), unmerged(6, 50_000), mixed, overload,
		{name: "route-400000", servers: 600, path: "/v1/route", body: `{"table":"big"}`, check: checkRoute(bigSegments)},
	}, streamShapes(small)...)
}

func groups(servers, each int) shape {
	return shape{
		name: fmt.Sprintf("%dx%d", servers, each), servers: servers, check: checkGroups(servers, each),
		body: fmt.Sprintf(`{"table":"t%d","payload":{"groups":%d,"seed":%d,"n":#},"merge":{"by":["page"],"sum":["views","revenue"],"max":["last"]}}`, servers, each, *seed),
	}
}

func newest(servers, limit int) shape {
	return shape{
		name: fmt.Sprintf("newest-%dx%d", servers, limit), servers: servers, check: checkNewest(servers, limit),
		body: fmt.Sprintf(`{"table":"t%d","payload":{"logs":%d,"seed":%d,"n":#},"merge":{"order":["-time"],"limit":%[2]d}}`, servers, limit, *seed),
	}
}

func unmerged(servers, each int) shape {
	return shape{
		name: fmt.Sprintf("unmerged-%dx%d", servers, each), servers: servers, check: checkUnmerged(servers, each),
		body: fmt.Sprintf(`{"table":"t%d","payload":{"logs":%d,"seed":%d,"n":#}}`, servers, each, *seed),
	}
}
