// Package lines turns snapshots and log entries into the shapes that the HTTP
// interface shows.
package lines

import (
	"fmt"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// Names gives the name of a server.
type Names func(placement.ServerID) string

// NamesIn names the servers of a snapshot.
func NamesIn(s *placement.Snapshot) Names { return NewDirectory(s).Name }

// Directory holds servers' names by id.
type Directory []string

// NewDirectory lists the servers of a snapshot.
func NewDirectory(s *placement.Snapshot) Directory {
	d := make(Directory, s.NextServerID())
	for server := range s.Servers() {
		d[server.ID] = server.Name
	}
	return d
}

// Name returns a server's name, or a stand-in for one that is retired.
func (d Directory) Name(id placement.ServerID) string {
	if int(id) < len(d) && d[id] != "" {
		return d[id]
	}
	return fmt.Sprint("retired-", id)
}

// Segment returns s as a placement line.
func Segment(table string, s *placement.Segment, name Names) client.Segment {
	line := client.Segment{
		Table: table, Name: s.Name, Growing: s.Growing, Rows: s.Rows, Bytes: s.Bytes, Content: s.Content, URI: s.URI,
		Replicas: sortedNames([]string{}, s.Online, name), Offline: sortedNames(nil, s.Offline, name),
	}
	if s.Start != placement.NoStart {
		line.Start = new(s.Start)
	}
	if s.End != placement.NoEnd {
		line.End = new(s.End)
	}
	if s.Partition != placement.NoPartition {
		line.Partition = new(s.Partition)
	}
	return line
}

func sortedNames(dst []string, ids []placement.ServerID, name Names) []string {
	for _, id := range ids {
		dst = append(dst, name(id))
	}
	slices.Sort(dst)
	return dst
}

// WriteSegment writes the JSON of [Segment] without building it, since an
// export has millions.
func WriteSegment(w *jx.Writer, table string, s *placement.Segment, name Names) {
	w.RawStr(`{"table":`)
	w.Str(table)
	w.RawStr(`,"segment":`)
	w.Str(s.Name)
	number := func(key string, n, absent int64) {
		if n != absent {
			w.RawStr(key)
			w.Int64(n)
		}
	}
	number(`,"start":`, s.Start, placement.NoStart)
	number(`,"end":`, s.End, placement.NoEnd)
	number(`,"partition":`, int64(s.Partition), placement.NoPartition)
	if s.Growing {
		w.RawStr(`,"growing":true`)
	}
	number(`,"rows":`, s.Rows, -1)
	number(`,"bytes":`, s.Bytes, 0)
	text := func(key, value string) {
		if value != "" {
			w.RawStr(key)
			w.Str(value)
		}
	}
	text(`,"content":`, s.Content)
	text(`,"uri":`, s.URI)
	writeNames(w, `,"replicas":[`, s.Online, name)
	if len(s.Offline) > 0 {
		writeNames(w, `,"offline":[`, s.Offline, name)
	}
	w.ObjEnd()
}

func writeNames(w *jx.Writer, opening string, ids []placement.ServerID, name Names) {
	var few [8]string
	w.RawStr(opening)
	for i, name := range sortedNames(few[:0], ids, name) {
		if i > 0 {
			w.Comma()
		}
		w.Str(name)
	}
	w.ArrEnd()
}

// Server returns s as a line of the server list.
func Server(s placement.Server) client.Server {
	line := client.Server{
		Name: s.Name, State: client.State(s.State().String()), Address: s.Address, External: s.External, Unheard: s.Unheard(),
		Zone: s.Attrs["zone"], Tier: s.Attrs["tier"],
	}
	if s.Declared != s.State() {
		line.Declared = client.State(s.Declared.String())
	}
	return line
}
