package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// Location words where a segment is, and how it got there.
func Location(l client.Location) string {
	var p page
	if l.Segment == nil {
		p.line("There is no such segment at version %d.", l.Version)
	} else {
		verdict := "available"
		if !l.Available {
			verdict = "UNAVAILABLE"
		}
		facts := segmentFacts(*l.Segment)
		facts = slices.DeleteFunc(facts, func(fact string) bool { return fact == "" })
		p.line("%s is %s at version %d: %s\n", Name(l.Segment.Name), verdict, l.Version, strings.Join(facts[:len(facts)-1], ", "))
		p.row("SERVER", "ADDRESS", "REPLICA")
		for _, r := range l.Replicas {
			p.row(Name(r.Server.Name), Name(orDash(r.Server.Address)), replicaState(r))
		}
	}
	if len(l.Bounds) > 0 {
		p.line("\nBounds:")
		p.row("COLUMN", "KIND", "MIN", "MAX")
		for _, b := range l.Bounds {
			p.row(Name(b.Column), b.Kind, Name(orDash(b.Min)), Name(orDash(b.Max)))
		}
	}
	if len(l.Leaving) > 0 {
		p.line("\nCopies that are no longer listed:")
		p.row("SERVER", "ID", "COPY")
		for _, c := range l.Leaving {
			p.row(Name(c.Server.Name), strconv.FormatUint(c.ID, 10), leavingState(c))
		}
	}
	if len(l.Changes) > 0 {
		p.line("\nLatest changes:")
		for _, change := range l.Changes {
			p.WriteString("  " + LogLine(change))
		}
	}
	return p.text()
}

// leavingState says what a leaving copy waits for.
func leavingState(c client.LeavingCopy) string {
	switch {
	case c.Orphan:
		return "an orphan: kept until it is added again or released"
	case c.AwaitsSegment != "":
		return fmt.Sprintf("leaving: kept until a running server confirms %s in %s", Name(c.AwaitsSegment), Name(c.AwaitsTable))
	case c.Growing:
		return "leaving: kept until its successors have read as far"
	case c.Leased:
		return "leaving: kept while queries name an earlier version"
	case c.Server.State == client.Down:
		return "leaving: on record until its server unloads it or is retired"
	}
	return "leaving: to be unloaded after the grace period"
}

// replicaState says whether a replica can be queried, and if not, why.
func replicaState(r client.Replica) string {
	switch {
	case r.Server.State == client.Down && r.Server.Declared == client.Up:
		return "its server is down: the store hears no heartbeat"
	case r.Server.State == client.Down:
		return "its server is down"
	case r.Disabled:
		return "offline: a writer switched it off"
	case r.Problem != "":
		return "offline: " + sentence(r.Problem)
	case r.State != client.Online:
		return "offline: its server has not reported holding it"
	case r.Barred:
		return "online, but outside the zone or tier that its table requires"
	case r.Server.External && r.Server.Address == "":
		return "online, but on an external server with no address"
	case r.Server.State == client.Draining:
		return "online, on a draining server"
	}
	return "online"
}
