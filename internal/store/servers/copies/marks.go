package copies

import (
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/placement"
)

// Some facts about copies must outlast a sequencer, and a server that has stopped. They are labels on servers.
const (
	// vouchedLabel marks an external server for whose word a writer has given up a copy, with force.
	vouchedLabel = "vouched"
	// orphansLabel has a registered server's [Orphans].
	orphansLabel = "keeps:orphans"
	// epochLabel has the epoch that orphansLabel speaks of, unless that is 0.
	epochLabel = "keeps:epoch"
)

// Orphans says whether a server keeps copies that a restored store has forgotten.
type Orphans string

// What is known of a server's orphans.
const (
	NoOrphans   Orphans = ""
	SomeOrphans Orphans = "true"
	// UnknownOrphans: it has not been compared with its listing since the store was restored.
	UnknownOrphans Orphans = "unknown"
)

// OrphansOf returns what a server's record says of its orphans.
func OrphansOf(server placement.Server) Orphans { return Orphans(server.Attrs[orphansLabel]) }

// WithOrphans returns a server's record once it says o.
func WithOrphans(server placement.Server, o Orphans) placement.Server {
	return labelled(server, orphansLabel, string(o))
}

// InEpoch returns a registered server's record for a store in this epoch. What it says of an earlier one tells nothing.
func InEpoch(server placement.Server, epoch uint64) placement.Server {
	text := strconv.FormatUint(epoch, 10)
	if epoch == 0 || server.External || server.Attrs[epochLabel] == text {
		return server
	}
	server = labelled(server, trackedLabel, "") // The restore may have undone a table's label.
	return WithOrphans(labelled(server, epochLabel, text), UnknownOrphans)
}

// Vouch returns an external server whose word may stand in for a copy.
func Vouch(server placement.Server) placement.Server { return labelled(server, vouchedLabel, "true") }

// Vouched reports whether any of these replicas is on a server that has been vouched for.
func (f Fleet) Vouched(r Replicas) bool {
	has := func(id placement.ServerID) bool { return f.Server(id).Attrs[vouchedLabel] != "" }
	return slices.ContainsFunc(r.Online, has) || slices.ContainsFunc(r.Offline, has)
}

// OnlyExternal reports whether a segment is listed on external servers, in any state, and on no others.
func (f Fleet) OnlyExternal(r Replicas) bool {
	c := f.safety(r)
	return c.external && !c.registered
}

// labelled leaves the server's own map alone, since a snapshot may share it. An empty value removes the label.
func labelled(server placement.Server, key, value string) placement.Server {
	if server.Attrs[key] == value {
		return server
	}
	attrs := placement.Attrs{}
	maps.Copy(attrs, server.Attrs)
	attrs[key] = value
	if value == "" {
		delete(attrs, key)
	}
	server.Attrs = attrs
	return server
}
