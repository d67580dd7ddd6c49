// Package tenant reads and makes the signed tokens that say what a SQL client may read.
package tenant

import (
	"crypto/sha256"
	"encoding/json"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/order"
)

// AnyTable stands in a grant for each table that is not named there.
const AnyTable = "*"

// Grant is what a token gives.
type Grant struct {
	// Client and Priority are as in a router's query.
	Client   string
	Priority client.Priority
	// Tables are by their exact names. An empty filter shows every row.
	Tables map[string]order.Filter
	// Expiry is zero only without a token.
	Expiry time.Time
	// keyIsGone is set if the grant is from a token.
	keyIsGone func() bool
}

// Everything is for a gateway that takes no tokens.
func Everything() *Grant { return &Grant{Tables: map[string]order.Filter{AnyTable: nil}} }

// Ended reports whether the token has expired, or its key is no longer among the gateway's.
func (g *Grant) Ended() bool {
	return !g.Expiry.IsZero() && !time.Now().Before(g.Expiry) || g.keyIsGone != nil && g.keyIsGone()
}

// Owner is the same for tokens that have one client and give the same rows. So a renewed token keeps
// its statements, and one that gives less is not shown those of a token that gives more.
type Owner [sha256.Size]byte

// Owner returns whose its statements are.
func (g *Grant) Owner() Owner {
	text, _ := json.Marshal([]any{g.Client, g.Tables}) // Strings cannot fail, and maps are written in order.
	return sha256.Sum256(text)
}

// Filter returns the rows of a table that may be read, if any may.
func (g *Grant) Filter(table string) (filter order.Filter, given bool) {
	if filter, given = g.Tables[table]; !given {
		filter, given = g.Tables[AnyTable]
	}
	return filter, given
}

// HasAll reports whether every row of a table may be read.
func (g *Grant) HasAll(table string) bool {
	filter, given := g.Filter(table)
	return given && len(filter) == 0
}

// HidesRows reports whether it has a filter on any table.
func (g *Grant) HidesRows() bool {
	for _, filter := range g.Tables {
		if len(filter) > 0 {
			return true
		}
	}
	return false
}
