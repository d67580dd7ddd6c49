package backup

import (
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// Holdings is how what the servers hold differs from the restored placement.
type Holdings struct {
	// Orphans are held but not listed, though the last version known to be issued showed them, beside every listed segment
	// that shares a time with them. So the restore has lost them.
	// They are placement lines. Servers keep them.
	Orphans []client.Segment `json:"orphans,omitempty"`
	// Unknown are likewise, but the servers cannot show that. Their change may have been under way, or a later one may have dropped them.
	Unknown []client.Segment `json:"unknown,omitempty"`
	// OnceListed are those of Unknown whose change is known to have committed. Each is table/name.
	OnceListed []string `json:"once_listed,omitempty"`
	// Doubtful are likewise, but may be unlisted on purpose: they are older than some listed segment,
	// a server has released them, an earlier restore left them, or their table was being staged.
	// Or they may share rows with a listed segment or a newer unlisted one: see [rivals].
	Doubtful []client.Segment `json:"doubtful,omitempty"`
	// AsLoaded has the whole lines of those above that have a content, as their servers loaded them. A writer may since have
	// corrected the range, the partition or the URI, of which no server is told, so the lines above leave those out.
	AsLoaded []client.Segment `json:"as_loaded,omitempty"`
	// Staged were loaded for an import or a revert that had not ended. Each is table/name.
	Staged []string `json:"staged,omitempty"`
	// Unheld are listed, but no server holds them, although all of their own
	// servers answered. Each is table/name.
	Unheld []string `json:"unheld,omitempty"`
	// Dropped are listed, but the servers that answered have released them, or some have and the rest lack them.
	// So a later change dropped or replaced them, or moved them to a server that did not answer.
	Dropped []string `json:"dropped,omitempty"`
	// Unfound are listed, and the servers that answered lack them, as after a drop or with a new disk. The others may have them.
	Unfound []string `json:"unfound,omitempty"`
	// Released are given up on only some of their servers. A later change took those replicas
	// away, or dropped the segment while the other servers were out of touch.
	Released []string `json:"released,omitempty"`
	// Moved are held by servers that are not listed for them. Each has its table, its
	// name and the servers that should be listed, as a `replicas` op takes them.
	Moved []client.Segment `json:"moved,omitempty"`
}

// tally sets servers' holdings against a placement. Its note methods are safe for concurrent use.
type tally struct {
	snapshot *placement.Snapshot
	// These are sorted: maps would take five times the memory.
	listed, staged []uint64
	newestListed   uint64

	mu       sync.Mutex
	highest  uint64
	accounts []account           // One for each of listed.
	keeps    map[string][]uint32 // By server, the places in listed of those that it keeps as listed.
	strays   map[uint64]*stray
	answered map[string]bool
	kept     map[string]holdings.Digest // By server, of all that it keeps.
	// exactAt has, by server, a version that showed on it just what it keeps.
	exactAt map[string]uint64
	version uint64 // The latest that any server has heard of.
}

// account is what the servers that are listed for one segment have said of it.
type account struct {
	kept, released bool
	keptOnline     uint16 // So many of those that keep it are listed online.
	moved          bool
	current        bool // The last version showed it.
}

// stray is the copies of one segment that are not listed.
type stray struct {
	client.Segment
	keptBy, releasedBy []string
	orphan             bool // A server keeps it from an earlier restore.
	committed          bool // A server was told that a version listed it.
	rivalled           bool // Another segment may have its rows.
	safe               bool // The last version showed it, and every listed segment that shares a time with it.
}

func newTally(s *placement.Snapshot) *tally {
	t := &tally{
		snapshot: s, keeps: map[string][]uint32{}, strays: map[uint64]*stray{}, answered: map[string]bool{},
		kept: map[string]holdings.Digest{}, exactAt: map[string]uint64{},
	}
	for table := range s.Tables() {
		scan(table, func(b *placement.Batch) { t.listed = append(t.listed, b.IDs...) })
	}
	for table := range s.StagedTables() {
		scan(table, func(b *placement.Batch) { t.staged = append(t.staged, b.IDs...) })
	}
	slices.Sort(t.listed)
	slices.Sort(t.staged)
	if n := len(t.listed); n > 0 {
		t.newestListed = t.listed[n-1]
	}
	t.highest, t.accounts = t.newestListed, make([]account, len(t.listed))
	return t
}

// note takes one of a server's holdings, and how the placement lists that replica.
func (t *tally) note(server string, h client.Holding, online, offline bool) {
	i, found := slices.BinarySearch(t.listed, h.ID)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.highest = max(t.highest, h.ID)
	if kept := t.kept[server]; h.State == client.Kept {
		kept.Add(h.ID)
		t.kept[server] = kept
	}
	switch {
	case !found || !online && !offline:
		t.noteStray(server, h)
	case h.State == client.Released:
		t.accounts[i].released = true
	default:
		t.accounts[i].kept = true
		t.keeps[server] = append(t.keeps[server], uint32(i))
		if online {
			t.accounts[i].keptOnline++
		}
	}
}

func (t *tally) noteStray(server string, h client.Holding) {
	s := t.strays[h.ID]
	if s == nil {
		s = &stray{Segment: h.Segment}
		t.strays[h.ID] = s
	}
	s.committed = s.committed || h.Committed
	s.orphan = s.orphan || h.State == client.Orphan
	if h.State == client.Released {
		s.releasedBy = append(s.releasedBy, server)
	} else {
		s.Segment, s.keptBy = h.Segment, append(s.keptBy, server)
	}
}

// noteAnswered says that the server has given all of its holdings.
func (t *tally) noteAnswered(server string, summary holdings.Summary) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answered[server] = true
	slices.Sort(t.keeps[server])
	t.version = max(t.version, summary.Version)
	if summary.Shown == t.kept[server] {
		t.exactAt[server] = summary.Version
	}
}

// account returns nil for a segment that is not listed.
func (t *tally) account(id uint64) *account {
	if i, listed := slices.BinarySearch(t.listed, id); listed {
		return &t.accounts[i]
	}
	return nil
}

// markCurrent marks the listed segments that a current server keeps, whether or not it is listed for them.
func (t *tally) markCurrent(isCurrent func(server string) bool) {
	for server, places := range t.keeps {
		if isCurrent(server) {
			for _, i := range places {
				t.accounts[i].current = true
			}
		}
	}
	for id, s := range t.strays {
		if a := t.account(id); a != nil && slices.ContainsFunc(s.keptBy, isCurrent) {
			a.current = true
		}
	}
}

// holdings must follow the last note. It takes the last version that others than servers know of.
func (t *tally) holdings(issued uint64) (h Holdings) {
	// Any other server may keep what was dropped while it was down or cut off, or before it restarted.
	isCurrent := func(server string) bool { return t.exactAt[server] >= max(issued, t.version, 1) }
	t.markCurrent(isCurrent)
	unproven := spansOf(t.snapshot, func(id uint64) bool { return !t.account(id).current })
	givenUp := spansOf(t.snapshot, func(id uint64) bool {
		a := t.account(id)
		return !a.current && (a.released || !a.kept)
	})
	unlisted := maps.Clone(t.strays)
	maps.DeleteFunc(unlisted, func(id uint64, _ *stray) bool { return id <= t.newestListed }) // The others are in doubt anyway.
	ended := t.endedStreams()
	rivals, err := newRivals(t.snapshot, unlisted)
	for _, id := range slices.Sorted(maps.Keys(t.strays)) {
		s := t.strays[id]
		current := slices.ContainsFunc(s.keptBy, isCurrent)
		s.safe = current && !unproven.mayMeet(s, t.snapshot.Table(s.Table))
		_, timed := s.extent()
		ofStream := ended[s.Table] && (s.Growing || !timed) || s.isOfTopic()
		s.rivalled = unlisted[id] != nil && (err != nil || rivals.has(id, s, current) || ofStream || givenUp.meet(s)) // A server that describes no valid segment leaves all in doubt.
		t.nameStray(&h, id, s)
	}
	for table := range t.snapshot.Tables() {
		scan(table, func(b *placement.Batch) { t.nameListed(&h, table.Name(), b) })
	}
	return h
}

// endedStreams returns the tables with a listed growing segment that none of its servers is known to keep.
// It may have been committed. It will read its whole stream again, and so has the rows of its sealed parts and its successor.
func (t *tally) endedStreams() map[string]bool {
	ended := map[string]bool{}
	for table := range t.snapshot.Tables() {
		scan(table, func(b *placement.Batch) {
			for row, id := range b.IDs {
				if b.Growing(row) && !t.account(id).kept {
					ended[table.Name()] = true
				}
			}
		})
	}
	return ended
}

func (t *tally) nameStray(h *Holdings, id uint64, s *stray) {
	holders := s.keptBy
	if len(holders) == 0 {
		holders = s.releasedBy // As a move's source is, or a last copy that waits for another.
	}
	line := s.Segment
	line.Replicas = slices.Sorted(slices.Values(holders))
	i, listed := slices.BinarySearch(t.listed, id)
	_, staged := slices.BinarySearch(t.staged, id)
	newer := !s.orphan && !s.rivalled && len(s.releasedBy) == 0 && id > t.newestListed && t.snapshot.Staged(s.Table) == nil
	switch {
	case listed:
		t.nameMoved(h, i, line, len(s.keptBy) > 0)
	case staged:
		h.Staged = append(h.Staged, s.Table+"/"+s.Name)
	case newer && s.safe:
		h.Orphans = append(h.Orphans, h.certain(line))
	case newer:
		h.Unknown = append(h.Unknown, h.certain(line))
		if s.committed {
			h.OnceListed = append(h.OnceListed, s.Table+"/"+s.Name)
		}
	default:
		// A server forgets that it has released a copy when it restarts, and one that was down never heard.
		// A job's next batch is loaded before it is staged. An earlier restore makes orphans of released copies too.
		h.Doubtful = append(h.Doubtful, h.certain(line))
	}
}

// certain returns the part of a server's line that cannot have changed since its load. If that is not all, it notes the whole.
func (h *Holdings) certain(line client.Segment) client.Segment {
	if line.Content == "" { // Any other description would have been loaded afresh.
		return line
	}
	sure := line
	sure.Start, sure.End, sure.Partition = nil, nil, nil
	if !line.Growing { // A stream's URI says which rows it has.
		sure.URI = ""
	}
	if !reflect.DeepEqual(sure, line) {
		h.AsLoaded = append(h.AsLoaded, line)
	}
	return sure
}

// nameMoved is given the unlisted copies of a listed segment, and whether their servers mean to keep them.
func (t *tally) nameMoved(h *Holdings, i int, line client.Segment, kept bool) {
	a := &t.accounts[i]
	if !kept && (a.kept || a.released) {
		return // They are on their way out, and are not the last.
	}
	a.moved = true
	if a.kept {
		segment, _ := t.snapshot.Table(line.Table).Lookup(line.Name)
		for _, id := range slices.Concat(segment.Online, segment.Offline) {
			server, _ := t.snapshot.Server(id)
			if _, keeps := slices.BinarySearch(t.keeps[server.Name], uint32(i)); keeps || !t.answered[server.Name] {
				line.Replicas = append(line.Replicas, server.Name)
			}
		}
		slices.Sort(line.Replicas)
	}
	h.Moved = append(h.Moved, client.Segment{Table: line.Table, Name: line.Name, Replicas: line.Replicas})
}

func (t *tally) nameListed(h *Holdings, table string, b *placement.Batch) {
	for _, g := range b.Groups {
		online, heard := b.Online(g), 0
		for _, id := range online {
			if server, _ := t.snapshot.Server(id); t.answered[server.Name] {
				heard++
			}
		}
		for row := int(g.From); row < int(g.To); row++ {
			i, _ := slices.BinarySearch(t.listed, b.IDs[row])
			if list := h.listFor(t.accounts[i], heard, len(online)); list != nil {
				*list = append(*list, table+"/"+b.Name(row))
			}
		}
	}
}

// listFor returns the list in which to name a segment, if any. Of its online servers, so many were heard.
func (h *Holdings) listFor(a account, heard, online int) *[]string {
	switch {
	case a.moved:
		return nil
	case a.kept && (a.released || int(a.keptOnline) < heard):
		return &h.Released
	case a.kept:
		return nil
	case a.released:
		return &h.Dropped
	case 0 < heard && heard < online:
		return &h.Unfound
	case heard > 0:
		return &h.Unheld
	}
	return nil
}

// listing says how the placement lists a server's replica, if it does.
func listing(s *placement.Snapshot, server string, h client.Holding) (online, offline bool) {
	record, known := s.ServerByName(server)
	seg, _ := s.Table(h.Table).Lookup(h.Name)
	return known && slices.Contains(seg.Online, record.ID), known && slices.Contains(seg.Offline, record.ID)
}

// scan visits every segment without decoding its name, which is most of the cost.
func scan(table *placement.Table, visit func(*placement.Batch)) {
	table.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		visit(b)
		return true
	})
}
