package client

import (
	"context"
	"net/http"
)

// Top says where servers' work has lately gone, by their own samples of it. Each list
// has the few lines that were asked for the most work, done or refused.
type Top struct {
	// Seconds is how many it covers, which is 0 if no server has reported.
	Seconds int     `json:"seconds"`
	Total   TopLine `json:"total"`

	Tables     []TopLine `json:"tables"`
	Partitions []TopLine `json:"partitions"`
	Clients    []TopLine `json:"clients"`
	// Servers are ranked by the share of their workers.
	Servers []TopLine `json:"servers"`

	// Balancer is nil if none has reported to the sequencing member in the last minute.
	Balancer *BalancerStatus `json:"balancer,omitempty"`
}

// TopLine is the work of a table, a partition, a client of a table, or a server.
type TopLine struct {
	// A server's Table is the one that asks the most of it. In other lines, Server is
	// the one of whose workers the line asks the largest share.
	Table     string `json:"table,omitempty"`
	Partition *int32 `json:"partition,omitempty"`
	Client    string `json:"client,omitempty"`
	Server    string `json:"server,omitempty"`
	// Work is the mean number of workers that it kept busy, and RefusedWork how many
	// more the refused requests would have.
	Work        float64 `json:"work"`
	RefusedWork float64 `json:"refused_work"`
	// Refusals counts the requests a second that servers were too full for.
	Refusals float64 `json:"refusals"`
	// Workers is how many there are, for a server and for the total. It is 0 if there is no limit.
	Workers int `json:"workers,omitempty"`
}

// BalancerStatus is what a balancer says that it is doing. The store keeps the latest in memory.
type BalancerStatus struct {
	// Extra counts the replicas beyond tables' "replicas" settings, and Budget how many are allowed.
	Extra  int `json:"extra"`
	Budget int `json:"budget"`
	// ExtraBytes and BudgetBytes are the same by size.
	ExtraBytes  int64 `json:"extra_bytes"`
	BudgetBytes int64 `json:"budget_bytes"`
	// Loading counts the replicas that it has asked for and that are not yet loaded.
	Loading int `json:"loading"`
	// Copying has the hottest places that it is copying, and Problems what it cannot
	// do, in words. Only the first [MaxBalancerLines] of each are sent.
	Copying  []Copying `json:"copying,omitempty"`
	Problems []string  `json:"problems,omitempty"`
	// Relieved has each table's partitions whose extra replicas are of use, with -1 for segments that have none.
	// Writers' segments there inherit those replicas. [Top] leaves it out.
	Relieved map[string][]int32 `json:"relieved,omitempty"`

	// The store fills in who sent it, and how long ago.
	Writer string `json:"writer,omitempty"`
	AgeMS  int64  `json:"age_ms"`
}

// MaxBalancerLines bounds each list of a [BalancerStatus].
const MaxBalancerLines = 10

// Copying is some segments of one place in a table, on their way to relieve a server.
type Copying struct {
	Table     string `json:"table"`
	Partition *int32 `json:"partition,omitempty"`
	Segments  int    `json:"segments"`
	From      string `json:"from,omitempty"` // The server to relieve.
	To        string `json:"to"`
}

// Top asks where the work goes.
func (s *Store) Top(ctx context.Context) (Top, error) {
	return decodeReply[Top](s.send(ctx, http.MethodGet, "/v1/top", nil))
}

// PostBalancer tells operators what the balancer is doing. Call it every second or so.
func (s *Store) PostBalancer(ctx context.Context, status BalancerStatus) error {
	status.Copying = status.Copying[:min(len(status.Copying), MaxBalancerLines)]
	status.Problems = status.Problems[:min(len(status.Problems), MaxBalancerLines)]
	_, err := decodeReply[struct{}](s.send(ctx, http.MethodPost, "/v1/balancer", status))
	return err
}
