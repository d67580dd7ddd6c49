package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	clusterPath = "/v1/cluster"
	// otherViewsTimeout is twice the time for which a member waits for the others before it shows what it has.
	otherViewsTimeout = 2 * time.Second
)

// Cluster is one member's view of every node.
type Cluster struct {
	Identity    string          `json:"identity"`
	Time        int64           `json:"time"`
	Date        int64           `json:"date"` // That retention goes by: the store's own, or Time if that is earlier. 0 if it has none.
	Version     uint64          `json:"version"`
	Digest      string          `json:"digest"`
	Oldest      uint64          `json:"oldest"` // The log holds every later version.
	Quorum      bool            `json:"quorum"` // If false, Version may be behind.
	Leader      string          `json:"leader,omitempty"`
	Format      uint64          `json:"format,omitempty"` // The store's, which rises when an upgrade is finished.
	Members     []ClusterMember `json:"members"`
	Routers     []ClusterRouter `json:"routers"`
	Servers     []ClusterServer `json:"servers"`
	Tables      []Table         `json:"tables"`
	Unavailable Unavailable     `json:"unavailable"`
	Short       Short           `json:"short"`
	Single      int             `json:"single"`  // Segments with exactly one usable replica.
	Counted     uint64          `json:"counted"` // The version whose segments and replicas were counted.
	// Behind has the tables that lag behind their sources, longest first.
	Behind []Behind `json:"behind,omitempty"`
	// Young has, by table, half-open ranges of ends. Retention keeps the segments that end in one,
	// since they have not been listed for the table's period.
	Young map[string][][2]int64 `json:"young,omitempty"`
}

// Progress is how far a node has come along the log.
type Progress struct {
	Version uint64 `json:"version"`
	Digest  string `json:"digest,omitempty"`
	Lag     uint64 `json:"lag"`    // Versions behind the head.
	LagMS   int64  `json:"lag_ms"` // The age of the first version that it lacks.
}

// ClusterMember is one member of the store.
type ClusterMember struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	Progress
	Build     string `json:"build,omitempty"` // Empty if it is unreachable.
	Reachable bool   `json:"reachable"`
	Ready     bool   `json:"ready"`
	Leader    bool   `json:"leader"`
	Reason    string `json:"reason,omitempty"` // Why it is not reachable or ready, or else what troubles it.
}

// ClusterRouter is a follower of the feed that some member has seen.
type ClusterRouter struct {
	Name string `json:"name"`
	URL  string `json:"url,omitempty"`
	Zone string `json:"zone,omitempty"`
	Progress
	Build     string `json:"build,omitempty"`
	Connected bool   `json:"connected"`
	Ready     bool   `json:"ready"`
	Stale     bool   `json:"stale"`
	LastSeen  int64  `json:"last_seen"`
}

// ClusterServer is one data server.
type ClusterServer struct {
	Server
	Progress
	Build     string `json:"build,omitempty"`   // Empty if it is not connected.
	Connected bool   `json:"connected"`         // To the sequencing member.
	Loading   int    `json:"loading"`           // Loads ordered and not yet confirmed.
	Orphans   uint64 `json:"orphans,omitempty"` // Held from before a restore, and not listed.
	Failing   int    `json:"failing,omitempty"` // Listed, but its load fails or gives other data.
	Lagging   int    `json:"lagging,omitempty"` // Growing replicas that are offline for being behind. They count as loading too.
	Replicas  int    `json:"replicas"`          // Listed online.
	Offline   int    `json:"offline"`           // Listed, but not online.
	// InDoubt counts the copies that it keeps in case the store has forgotten their commit, and whose data is not listed.
	InDoubt int `json:"in_doubt,omitempty"`
	// Load is nil if the server has not said lately how busy it is.
	Load     *ServerLoad     `json:"load,omitempty"`
	Disk     ServerDisk      `json:"disk,omitzero"`
	Warnings []StreamWarning `json:"warnings,omitempty"`
}

// StreamWarning is what a server says is amiss with one of its growing replicas. See [Warner].
type StreamWarning struct {
	Table   string `json:"table"`
	Segment string `json:"segment"`
	Warning string `json:"warning"`
}

// Table sums up one table.
type Table struct {
	Name        string            `json:"table"`
	Segments    int               `json:"segments"`
	Unavailable int               `json:"unavailable"`
	Short       int               `json:"short"`
	Settings    map[string]string `json:"settings,omitempty"`
}

// Unavailable counts the segments with no usable replica, and lists up to 100.
type Unavailable struct {
	Count    int       `json:"count"`
	Segments []Segment `json:"segments"`
}

// Short counts the segments with fewer usable replicas than their table's
// "replicas" setting, and lists up to 100. Without that setting, a segment
// should have every replica that it lists and that no writer has set offline.
type Short struct {
	Count    int       `json:"count"`
	Segments []Segment `json:"segments"`
}

// RetireRouter takes a router off the list in [Cluster], until it next connects.
// Call it for a follower of the feed that has been stopped on purpose.
func (s *Store) RetireRouter(ctx context.Context, name string) error {
	_, err := decodeReply[struct{}](s.send(ctx, http.MethodDelete, "/v1/routers?name="+url.QueryEscape(name), nil))
	return err
}

// Cluster asks how every node is. It answers in an outage too: if no member has
// a quorum, the view is that of the one with the latest version, and Quorum is false.
func (s *Store) Cluster(ctx context.Context) (Cluster, error) {
	view, err := decodeReply[Cluster](s.send(ctx, http.MethodGet, clusterPath, nil))
	if err != nil || view.Quorum || len(s.URLs) == 1 {
		return view, err
	}

	// That member may be cut off from the rest. They are asked at once, since some may be silent.
	ctx, cancel := context.WithTimeout(ctx, otherViewsTimeout)
	defer cancel()
	views := make(chan Cluster, len(s.URLs))
	for _, base := range s.URLs {
		go func() {
			other, err := decodeReply[Cluster](send(ctx, s.client(), http.MethodGet, base, clusterPath, nil))
			if err != nil {
				other = Cluster{}
			}
			views <- other
		}()
	}
	for range s.URLs {
		switch other := <-views; {
		case view.Identity != "" && other.Identity != view.Identity:
		case other.Quorum:
			return other, nil
		case other.Version > view.Version:
			view = other
		}
	}
	return view, nil
}

// CurrentCluster is [Store.Cluster] for a caller that acts on the tables or their settings.
// It waits for a view with a quorum, in which those reflect every acknowledged change.
func (s *Store) CurrentCluster(ctx context.Context) (Cluster, error) {
	for failures := 1; ; failures++ {
		view, err := s.Cluster(ctx)
		switch {
		case err == nil && view.Quorum:
			return view, nil
		case err != nil && ctx.Err() == nil:
			return Cluster{}, err
		case !backoff.Sleep(ctx, storeBackoff.Pause(failures)):
			return Cluster{}, fmt.Errorf("no member has answered with a quorum: %w", cmp.Or(err, ctx.Err()))
		}
	}
}

// OpDate takes To, the present time, and sets the store's own date. See [Cluster.Date].
// No segment that is listed then is in [Cluster.Young].
const OpDate OpKind = "date"
