package copies

import (
	"maps"
	"reflect"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

const (
	// entrustedLabel, before a table's name, says that external servers were left a segment of it which registered servers once had.
	// One of those keeps its copy, unlisted, until [Fleet.AllowsUnload]. It is a fact about the table, but must outlast
	// its drop, which can be reverted. So any one server carries it.
	entrustedLabel = "entrusted:"
	// maxEntrusted bounds the tables that one server names, since its whole record is logged whenever it changes.
	maxEntrusted = 32
	// everyTable takes the place of any further names.
	everyTable = "*"
	// trackedLabel marks a server that is [Tracked].
	trackedLabel = "keeps:tracked"
)

// Entrust returns a server that carries the fact that a table is entrusted to external servers.
func Entrust(server placement.Server, table string) placement.Server {
	if len(Entrusted(server)) >= maxEntrusted {
		table = everyTable
	}
	return labelled(server, entrustedLabel+table, "true")
}

// Entrusted returns the names to [Entrust] to another server, if it is to carry all that this one does.
func Entrusted(server placement.Server) (tables []string) {
	for key := range server.Attrs {
		if table, ok := strings.CutPrefix(key, entrustedLabel); ok {
			tables = append(tables, table)
		}
	}
	return tables
}

// Carries reports whether a server carries a table's label.
func Carries(server placement.Server, table string) bool {
	return server.Attrs[entrustedLabel+table] != "" || server.Attrs[entrustedLabel+everyTable] != ""
}

// OnlyEntrusted reports whether two records of a server differ in the tables' labels that it carries, and in nothing else.
func OnlyEntrusted(was, is placement.Server) bool {
	bare := func(s placement.Server) placement.Server {
		attrs := placement.Attrs{}
		maps.Copy(attrs, s.Attrs)
		maps.DeleteFunc(attrs, func(key, _ string) bool { return strings.HasPrefix(key, entrustedLabel) })
		s.Attrs = attrs
		return s
	}
	return !maps.Equal(was.Attrs, is.Attrs) && reflect.DeepEqual(bare(was), bare(is))
}

// Tracked reports whether the tables' labels account for all that was taken from a server and left to external ones.
// An earlier release set no labels, and a restore may undo them. Nor can a server's own word make up for that, since its volume may be away.
func Tracked(server placement.Server) bool { return server.Attrs[trackedLabel] != "" }

// Track returns the record of a server that registers for the first time, and holds nothing.
func Track(server placement.Server) placement.Server { return labelled(server, trackedLabel, "true") }
