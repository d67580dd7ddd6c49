package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
)

// Status words a member's view of the cluster. The summary comes last, where
// it stays on screen after hundreds of servers.
func Status(c client.Cluster) string {
	var p page
	var ready, fresh, up, segments int
	var low []string
	p.row("NODE", "STATE", "VERSION", "LAG", "DIGEST", "BUILD", "NOTE")
	for _, m := range c.Members {
		state := "ready"
		switch {
		case !m.Reachable:
			state = "unreachable"
		case !m.Ready:
			state = "not ready"
		case m.Leader:
			state = "leader"
		}
		ready += one(m.Reachable && m.Ready)
		p.node(m.Name, state, m.Progress, m.Build, sentence(cmp.Or(m.Reason, m.URL)))
	}
	for _, r := range c.Routers {
		state, note := "fresh", sentence(r.URL)
		if !r.Connected {
			state, note = "disconnected", "last seen "+span(c.Time-r.LastSeen)+" ago"
		} else if !r.Ready {
			state = "not ready"
		} else if r.Stale {
			state = "stale"
		}
		fresh += one(state == "fresh")
		p.node(r.Name, state, r.Progress, r.Build, note)
	}
	for _, s := range c.Servers {
		note := Count(s.Replicas, "replica")
		if s.Offline > 0 {
			note += ", " + number(s.Offline) + " offline"
		}
		if s.Loading > 0 {
			note += ", " + number(s.Loading) + " loading"
		}
		if s.Lagging > 0 {
			note += ", " + number(s.Lagging) + " lagging"
		}
		if s.Failing > 0 {
			note += ", " + number(s.Failing) + " failing to load (ask `where` why)"
		}
		if s.Orphans > 0 {
			note += ", " + number(s.Orphans) + " kept from before a restore"
		}
		if s.InDoubt > 0 {
			note += ", " + number(s.InDoubt) + " in doubt (a change failed in an election, or was forgotten)"
		}
		if s.Unheard {
			note += ", unheard (it cannot reach the store's leader)"
		}
		if s.External {
			note += ", external"
		}
		if s.Disk.Size > 0 {
			note += ", " + humanize.Bytes(s.Disk.Free) + " free"
		}
		if s.Disk.Low() {
			low = append(low, s.Name)
		}
		up += one(s.State == client.Up)
		p.node(s.Name, string(s.State), s.Progress, s.Build, note)
	}
	p.segments("Segments with no usable replica:", c.Unavailable.Count, c.Unavailable.Segments)
	if c.Short.Count > c.Unavailable.Count { // Or it would be the same list.
		p.segments("Segments short of replicas:", c.Short.Count, c.Short.Segments)
	}
	for _, t := range c.Tables {
		segments += t.Segments
	}
	p.line("\nVersion %d, digest %s: %s in %s, %s unavailable.",
		c.Version, c.Digest, Count(segments, "segment"), Count(len(c.Tables), "table"), number(c.Unavailable.Count))
	p.line("%s short of replicas, %s on one copy.", Count(c.Short.Count, "segment"), number(c.Single))
	p.line("%d of %d members ready, %d of %d routers fresh, %d of %d servers up.",
		ready, len(c.Members), fresh, len(c.Routers), up, len(c.Servers))
	if len(low) > 0 {
		p.line("LOW ON DISK, and passed over for new replicas: %s.", names(low, 10))
	}
	p.streamWarnings(c.Servers)
	// A member that is ready and still has something to say cannot take changes, or soon will not.
	if i := slices.IndexFunc(c.Members, func(m client.ClusterMember) bool { return m.Ready && m.Reason != "" }); i >= 0 {
		p.line("TROUBLE: %s", sentence(c.Members[i].Reason))
	}
	for _, report := range SyncReports(c) {
		p.line("SYNC: %s", sentence(report.String()))
	}
	for _, t := range c.Behind {
		if t.State == client.Stalled { // The others are above, also from a member of an earlier build.
			p.line("BEHIND: table %q is stalled since %s: %s", t.Table, instant(t.Since), sentence(t.Why))
		}
	}
	if c.Format < build.Format && c.Version > 0 {
		p.line("UPGRADE NOT FINISHED: some changes are refused until it is. Run `tidemark upgrade check`.")
	}
	if !c.Quorum {
		p.line("NO QUORUM: the member that answered cannot reach one, so this may be out of date.")
	}
	return p.text()
}

// segments lists the first few of count segments, if there are any.
func (p *page) segments(title string, count int, first []client.Segment) {
	if count == 0 {
		return
	}
	p.line("\n%s", title)
	shown := first[:min(10, len(first))]
	for _, s := range shown {
		p.row("  "+Name(s.Table), Name(s.Name), "listed on "+names(slices.Concat(s.Replicas, s.Offline), 5))
	}
	p.more(count - len(shown))
}

func (p *page) node(name, state string, at client.Progress, builtAs, note string) {
	version, lag := "-", "-"
	if at.Version > 0 || at.Digest != "" {
		version, lag = fmt.Sprint(at.Version), number(at.Lag)
	}
	if at.Lag > 0 && at.LagMS > 0 {
		lag += " (" + span(at.LagMS) + ")"
	}
	p.row(Name(name), state, version, lag, orDash(sentence(at.Digest)), orDash(sentence(builtAs)), orDash(note))
}

func one(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// Tables words a list of tables.
func Tables(tables []client.Table) string {
	var p page
	p.row("TABLE", "SEGMENTS", "UNAVAILABLE", "SHORT", "SETTINGS")
	for _, t := range tables {
		p.row(Name(t.Name), number(t.Segments), number(t.Unavailable), number(t.Short), settings(t.Settings))
	}
	return p.text()
}

// NodeReport is one node's own word, for when no member can speak for them all.
type NodeReport struct {
	URL string `json:"url"`
	client.Status
	Error string `json:"error,omitempty"`
}

// NodeReports words what nodes say of themselves.
func NodeReports(reports []NodeReport) string {
	var p page
	p.row("URL", "NODE", "STATE", "VERSION", "DIGEST", "BUILD", "NOTE")
	for _, r := range reports {
		state := "ready"
		switch {
		case r.Error != "":
			p.row(r.URL, "-", "unreachable", "-", "-", "-", sentence(r.Error))
			continue
		case !r.Ready:
			state = "not ready"
		case r.Stale:
			state = "stale"
		}
		p.row(r.URL, Name(r.Name), state, r.Version, orDash(sentence(r.Digest)), orDash(sentence(r.Build)), orDash(sentence(r.Reason)))
	}
	return p.text()
}
