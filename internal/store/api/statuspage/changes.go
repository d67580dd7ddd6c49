package statuspage

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/placement"
)

const (
	// One search reads this many versions at most. The reader can go on from there.
	mostVersions = 20_000
	// mostEdits is how many of a version's segments are shown.
	mostEdits = 3
)

// changePage is the newest versions that match a search.
type changePage struct {
	Version uint64   `json:"version"`
	Changes []change `json:"changes"`
	// Older is the newest version that was not looked at, or zero if the log has no more.
	Older uint64 `json:"older"`
}

// change is what one version did, cut down to what the search asks about.
type change struct {
	client.LogLine
	Segments int    `json:"segments"`
	Edits    []edit `json:"edits,omitempty"`
}

// edit is one segment that a version added, removed or altered.
type edit struct {
	client.Pair[client.Segment]
	OtherData bool `json:"other_data,omitempty"`
}

func findChanges(ctx context.Context, s *search) (any, error) {
	page, name := changePage{Version: s.head.Version(), Changes: []change{}}, lines.LogNames(s.head, s.entries)
	read := 0
	for _, e := range slices.Backward(s.entries) {
		if s.from != 0 && e.Version > s.from {
			continue
		}
		if len(page.Changes) == s.rows || read == mostVersions || ctx.Err() != nil {
			page.Older = e.Version
			break
		}
		read++
		step, err := history.Scan(e)
		if err != nil {
			return nil, err
		}
		c := change{LogLine: lines.Heading(step, name)}
		others := s.trimHeading(&c.LogLine)
		s.addEdits(&c, step, name)
		if others || c.Segments > 0 {
			page.Changes = append(page.Changes, c)
		}
	}
	return page, nil
}

// trimHeading takes out the servers and tables that the search is not about, and reports whether any are left.
func (s *search) trimHeading(line *client.LogLine) bool {
	otherServer := func(name string) bool {
		return s.table != "" || s.server != "" && s.server != name || !s.names([]byte(name))
	}
	otherTable := func(name string) bool { return s.server != "" || !s.wantsTable(name) || !s.names([]byte(name)) }
	line.Addresses = nil
	maps.DeleteFunc(line.Servers, func(name string, _ client.State) bool { return otherServer(name) })
	maps.DeleteFunc(line.Settings, func(name string, _ map[string]string) bool { return otherTable(name) })
	line.RetiredServers = slices.DeleteFunc(line.RetiredServers, otherServer)
	line.DroppedTables = slices.DeleteFunc(line.DroppedTables, otherTable)
	return len(line.Servers)+len(line.Settings)+len(line.RetiredServers)+len(line.DroppedTables) > 0
}

// addEdits counts the step's segments that match, and keeps the first few.
func (s *search) addEdits(c *change, step history.Step, name lines.Names) {
	add := func(table string, before, after *placement.Segment) {
		if !s.wantsEdit(table, before, name) && !s.wantsEdit(table, after, name) {
			return
		}
		c.Segments++
		if len(c.Edits) == mostEdits {
			return
		}
		e := edit{OtherData: before != nil && after != nil && before.ID != after.ID}
		if before != nil {
			e.Before = new(lines.Segment(table, before, name))
		}
		if after != nil {
			e.After = new(lines.Segment(table, after, name))
		}
		c.Edits = append(c.Edits, e)
	}

	for _, w := range step.Switches {
		s.addSwitch(w, add)
	}

	// Only what the step put is indexed, since it may have removed a whole table.
	was := map[history.Ref]*placement.Segment{}
	for _, t := range step.Delta.Tables {
		for i := range t.Put {
			was[history.Ref{Table: t.Name, Name: t.Put[i].Name}] = nil
		}
	}
	for ref, before := range step.Overwritten() {
		if _, put := was[ref]; put {
			was[ref] = before
		}
	}
	for _, t := range step.Delta.Tables {
		for i := range t.Put {
			add(t.Name, was[history.Ref{Table: t.Name, Name: t.Put[i].Name}], &t.Put[i])
		}
	}
	// Those that nothing took the place of were removed.
	for ref, before := range step.Overwritten() {
		if _, put := was[ref]; !put {
			add(ref.Table, before, nil)
		}
	}
}

// addSwitch stops at mostSwitched segments, since a switch may have millions.
func (s *search) addSwitch(w placement.Switch, add func(table string, before, after *placement.Segment)) {
	const mostSwitched = 100_000
	read := 0
	for before, after := range w.Edits() {
		if read++; read > mostSwitched || !s.wantsTable(w.Table) {
			return
		}
		add(w.Table, before, after)
	}
}

// wantsEdit takes the text in the name of the segment, of its table, or of a server that lists it.
func (s *search) wantsEdit(table string, segment *placement.Segment, name lines.Names) bool {
	if segment == nil || !s.wantsTable(table) {
		return false
	}
	listedOn := func(wanted func(server string) bool) bool {
		is := func(id placement.ServerID) bool { return wanted(name(id)) }
		return slices.ContainsFunc(segment.Online, is) || slices.ContainsFunc(segment.Offline, is)
	}
	if s.server != "" && !listedOn(func(server string) bool { return server == s.server }) {
		return false
	}
	named := func(name string) bool { return s.names([]byte(name)) }
	return s.namesSegment(table, []byte(segment.Name)) || named(table) || listedOn(named)
}
