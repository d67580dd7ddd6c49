package statuspage

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/api/standing"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/placement"
)

// segmentPage is some of the segments that match a search, in the placement's order.
type segmentPage struct {
	Version  uint64           `json:"version"`
	From     uint64           `json:"from"`
	Total    uint64           `json:"total"`
	Segments []client.Segment `json:"segments"`
}

// segmentScan fills a segmentPage.
type segmentScan struct {
	*search
	page     segmentPage
	name     lines.Names
	serverID placement.ServerID
	// onServer says, by id, whether a server's name has the text in it.
	onServer []bool
	standing standing.Table // Of the table in hand.
	scratch  []byte
}

// findSegments lists the segments that have the text in their name. When it is looking for
// unavailable or short ones, the name of their table or of a server that lists them will also do.
func findSegments(ctx context.Context, s *search) (any, error) {
	scan := segmentScan{
		search: s, name: lines.NamesIn(s.head), onServer: make([]bool, s.head.NextServerID()),
		page: segmentPage{Version: s.head.Version(), From: s.from, Segments: []client.Segment{}},
	}
	if s.server != "" {
		server, found := s.head.ServerByName(s.server)
		if !found {
			return scan.page, nil
		}
		scan.serverID = server.ID
	}
	troubled := s.unavailable || s.short
	for server := range s.head.Servers() {
		scan.onServer[server.ID] = troubled && s.names([]byte(server.Name))
	}

	var batch placement.Batch
	for t := range s.head.Tables() {
		if !s.wantsTable(t.Name()) {
			continue
		}
		anyName := len(s.text) == 0 || troubled && s.names([]byte(t.Name()))
		if troubled {
			scan.standing = standing.Of(s.head, t, s.routed)
		}
		t.Scan(placement.Filter{}, &batch, func(b *placement.Batch) bool {
			for g := range scan.standing.Groups(b) {
				scan.addGroup(t.Name(), b, g, anyName)
			}
			return ctx.Err() == nil
		})
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	return scan.page, nil
}

// addGroup judges a group by its replicas first, which spares most searches from reading names.
func (s *segmentScan) addGroup(table string, b *placement.Batch, g placement.Group, anyName bool) {
	online, offline := b.Online(g), b.Offline(g)
	if s.server != "" && !slices.Contains(online, s.serverID) && !slices.Contains(offline, s.serverID) {
		return
	}
	if s.unavailable || s.short {
		if sought := s.standing.Unavailable(b, g) || s.short && s.standing.Short(b, g); !sought {
			return
		}
		named := func(id placement.ServerID) bool { return s.onServer[id] }
		anyName = anyName || slices.ContainsFunc(online, named) || slices.ContainsFunc(offline, named)
	}
	for i := int(g.From); i < int(g.To); i++ {
		if !anyName {
			s.scratch = b.AppendName(s.scratch[:0], i)
			if !s.namesSegment(table, s.scratch) {
				continue
			}
		}
		if s.page.Total >= s.from && len(s.page.Segments) < s.rows {
			s.page.Segments = append(s.page.Segments, lines.Segment(table, new(b.Segment(i)), s.name))
		}
		s.page.Total++
	}
}
