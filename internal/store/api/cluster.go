package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/routers"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

const (
	reportPath = "/report"
	// The cluster view is wanted most in an outage, so it waits only briefly
	// for a quorum and for other members, then shows what it has.
	clusterTimeout = 500 * time.Millisecond
)

// report is what one member sees.
type report struct {
	Status    client.Status      `json:"status"`
	Followers []routers.Sighting `json:"followers"`
	Servers   []roster.Status    `json:"servers"`
	Stalled   []client.Behind    `json:"stalled,omitempty"`
	Reads     uint64             `json:"reads"` // The format of its build.
	Date      time.Time          `json:"date"`  // By the clock that dates its Followers.
	reached   bool
}

func (a *API) ownReport() report {
	r := report{Status: a.Status(), Followers: a.Routers.Sightings(), Reads: build.Format, Date: time.Now(), reached: true}
	if r.Status.Leader {
		r.Servers, r.Stalled = a.Roster.Servers(), a.Roster.Stalled()
	}
	return r
}

func (a *API) report(c call) error { return c.reply(a.ownReport()) }

// reports returns every member's, in order of name.
func (a *API) reports(ctx context.Context) []report {
	all := append(othersReports(ctx, a.Peers), a.ownReport())
	slices.SortFunc(all, func(a, b report) int { return strings.Compare(a.Status.Name, b.Status.Name) })
	return all
}

// BuildFormats returns the format of each other member's build, by name, for those that answer.
func BuildFormats(ctx context.Context, members *peers.Peers) map[string]uint64 {
	formats := map[string]uint64{}
	for _, r := range othersReports(ctx, members) {
		if r.reached {
			formats[r.Status.Name] = r.Reads
		}
	}
	return formats
}

func othersReports(ctx context.Context, members *peers.Peers) []report {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	others := members.Others()
	all := make([]report, len(others))
	var wg sync.WaitGroup
	for i, name := range others {
		wg.Go(func() {
			err := members.Call(ctx, name, http.MethodGet, reportPath, nil, &all[i])
			if all[i].reached = err == nil; err != nil {
				all[i].Status = client.Status{Name: name, Reason: err.Error()}
			}
		})
	}
	wg.Wait()
	return all
}

// mergeFollowers lists the routers that any member knows and that are not retired.
func mergeFollowers(reports []report) []feedserver.Follower {
	var all []routers.Sighting
	for _, r := range reports {
		all = append(all, r.Followers...)
	}
	return routers.Merge(all)
}

func (a *API) cluster(c call) error {
	patience := clusterTimeout
	if a.Status().Ready { // This is no outage, though the quorum may be slow.
		patience = syncTimeout
	}
	quorum := a.sync(c.Context(), patience) == nil
	_, head := a.History.Head()
	status, reports, now := a.Status(), a.reports(c.Context()), time.Now().UnixMilli()
	view := client.Cluster{
		Identity: status.Identity, Time: now, Oldest: a.History.Extent().Oldest, Quorum: quorum, Leader: a.Peers.Reign().Leader,
		Routers: []client.ClusterRouter{}, Servers: []client.ClusterServer{}, Tables: []client.Table{},
	}
	if head != nil {
		view.Version, view.Digest = head.Version(), Digest(head.Digest())
		view.Date = retention.Now(head, time.UnixMilli(now)).UnixMilli()
		view.Young = retention.YoungTables(head, time.UnixMilli(view.Date))
		view.Format = upgrade.Format(head)
	}
	progress := func(version uint64, digest string) client.Progress {
		p := client.Progress{Version: version, Digest: digest, Lag: view.Version - min(version, view.Version)}
		if made := a.History.TimeOf(version + 1); p.Lag > 0 && made != 0 {
			p.LagMS = max(0, now-made)
		}
		return p
	}
	sessions := map[string]roster.Status{}
	var stalled []client.Behind
	for _, r := range reports {
		member := client.ClusterMember{Name: r.Status.Name, URL: a.Peers.URL(r.Status.Name), Reachable: r.reached, Ready: r.Status.Ready, Leader: r.Status.Leader, Reason: r.Status.Reason}
		if r.reached {
			member.Build = r.Status.Build
			member.Progress = progress(r.Status.Version, r.Status.Digest)
		}
		view.Members = append(view.Members, member)
		if r.Status.Leader {
			stalled = r.Stalled
		}
		for _, s := range r.Servers {
			sessions[s.Name] = s
		}
	}
	for _, f := range mergeFollowers(reports) {
		view.Routers = append(view.Routers, client.ClusterRouter{
			Name: f.Name, URL: f.URL, Zone: f.Zone, Build: f.Build, Progress: progress(f.Version, Digest(f.Digest)),
			Connected: f.Connected, Ready: f.Ready, Stale: f.Stale, LastSeen: f.LastSeen.UnixMilli(),
		})
	}
	if head == nil {
		return c.reply(view)
	}
	view.Behind = tablesBehind(head, time.UnixMilli(now), stalled)
	count := a.count(head)
	view.Counted, view.Tables = count.version, count.tablesOf(head)
	view.Unavailable, view.Short, view.Single = count.unavailable, count.short, count.single
	for s := range head.Servers() {
		session := sessions[s.Name]
		row := client.ClusterServer{Server: lines.Server(s), Connected: session.InSession, Loading: session.Loading, Orphans: session.Orphans}
		row.Failing, row.Load = session.Failing, session.Load
		row.Build, row.Disk = session.Build, session.Disk
		row.Lagging = session.Lagging
		account, _ := ledger.AccountOf(head, s.ID)
		row.InDoubt = account.InDoubt.Count
		row.Warnings = session.Warnings
		if session.Version > 0 {
			row.Progress = progress(session.Version, session.Digest)
		}
		if int(s.ID) < len(count.online) {
			row.Replicas, row.Offline = count.online[s.ID], count.offline[s.ID]
		}
		view.Servers = append(view.Servers, row)
	}
	slices.SortFunc(view.Servers, func(a, b client.ClusterServer) int { return strings.Compare(a.Name, b.Name) })
	return c.reply(view)
}

// Digest formats a digest as every endpoint shows it.
func Digest(digest uint64) string { return fmt.Sprintf("%016x", digest) }
