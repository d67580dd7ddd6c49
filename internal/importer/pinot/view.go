// Package pinot turns Apache Pinot's files into Tidemark placement that routes
// as Pinot's brokers do. Server names are only ever labels.
//
//	ideal state   which segments there are, and where each should be
//	lineage       which of those are replaced, or not yet in use
//	view          which replicas are online
//	metadata      ranges, partitions, rows and checksums
//	config        the partition function's options, and upserts
//
// The others are read first and held. A view that comes alone is streamed.
package pinot

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// Unassigned is the server on which a segment that no server lists is offline.
// Leaving such a segment out would make the queries that match it look complete.
const Unassigned = "unassigned"

// Options has what goes with a view. Any may be unset.
type Options struct {
	// Table names the table of a reply from the controller, which does not.
	// Its type is added, as in Pinot: orders becomes orders_OFFLINE.
	Table    string
	Ideal    *IdealState
	Lineage  *Lineage
	Metadata *Metadata
	Configs  *Configs
}

// Table is what was found out about one table of a view.
type Table struct {
	Name string
	// Settings are for a table op, so an empty value removes one.
	Settings map[string]string
	// Skipped has each segment that the lineage names, and whether brokers skip it.
	Skipped map[string]bool
	// BlankLineage says that an empty file stood for its lineage, and nothing shows that the request succeeded.
	// noLineage says that the controller has none for it.
	BlankLineage, noLineage bool
	// OptionsLost says that no file gives the options of its partition function, so none is set.
	OptionsLost bool
	// FromRows says that some segment has its partition from its rows, which a consuming one has not.
	FromRows bool
	// MayUpsert says that it is a real-time table with a choice of replicas, and no config was given.
	MayUpsert bool
	// Segments counts those emitted.
	Segments int
	// Ignored counts the segments left out because brokers do not query them,
	// Absent those that the view lacks, and Undescribed those with no metadata.
	Ignored, Absent, Undescribed int

	hasIdeal   bool
	hasLineage bool
	rowless    int // Those of Ignored that are replaced or have no rows.
}

// Emptied reports whether the table has segments in Pinot, and each is replaced or has no rows.
func (t Table) Emptied() bool { return t.Segments == 0 && t.rowless > 0 && t.rowless == t.Ignored }

// table is a [Table] while the view is read.
type table struct {
	Table
	ideal        map[string][]replica // Nil if there is no ideal state.
	lineage      []replacement
	listed       map[string]bool // The segments met so far. Nil for a view alone.
	scheme       scheme
	config       tableConfig
	described    int
	pending      []*pending
	hasCommitted map[int32]bool       // By stream, counted from 0.
	unkeyed      bool                 // A committed segment has keys of other partitions than its stream's.
	byStream     bool                 // Some segment has its partition from its name.
	stopped      []assignment         // Consuming segments with every replica OFFLINE.
	latest       map[string]int       // The last sequence number of each stream.
	levels       map[string]nameRange // By merge level, which is empty for segments as they were pushed.
	merged       string               // A segment that was made from others.
}

type broker struct {
	Options
	emit   func(client.Segment, int) error
	tables []*table
	byName map[string]*table
}

// ReadView streams ExternalViews, either as ZooKeeper stores them or as the
// controller's /tables/{name}/externalview returns them. r may hold several,
// one after another or in an array. emit gets each segment that brokers query,
// with its line, which is 0 if the view lacks it.
func ReadView(r io.Reader, o Options, emit func(s client.Segment, line int) error) ([]Table, error) {
	b := &broker{Options: o, emit: emit, byName: map[string]*table{}}
	reader := assignmentReader{what: "ExternalView", replyTable: o.Table, table: b.addTable, segment: b.viewed}
	if err := reader.read(r); err != nil {
		return nil, err
	}
	return b.finish()
}

func (b *broker) addTable(name string) error {
	if b.byName[name] != nil {
		return nil
	}
	t := &table{Table: Table{Name: name, Skipped: map[string]bool{}}, latest: map[string]int{}, levels: map[string]nameRange{}, hasCommitted: map[int32]bool{}}
	b.tables, b.byName[name] = append(b.tables, t), t
	if b.Ideal != nil || b.Lineage != nil || b.Metadata != nil {
		t.listed = map[string]bool{}
	}
	if b.Ideal != nil {
		t.ideal = b.Ideal.tables[name]
		if t.ideal == nil {
			return fmt.Errorf("the ideal state lacks table %q: fetch %s", name, idealStateRequest(name))
		}
	}
	if b.Configs != nil {
		t.config = b.Configs.tables[name]
		if t.config.TableName == "" {
			return fmt.Errorf("no config is of table %q: fetch %s", name, configRequest(name))
		}
	}
	if b.Lineage != nil {
		t.lineage = b.Lineage.tables[name]
	}
	for _, r := range t.lineage {
		queried, skipped := r.sides()
		for _, segment := range queried {
			// One replacement's output may be the input of a later one.
			if _, named := t.Skipped[segment]; !named {
				t.Skipped[segment] = false
			}
		}
		for _, segment := range skipped {
			t.Skipped[segment] = true
		}
	}
	return nil
}

// viewed handles one segment, with the replicas that the view gives it.
func (b *broker) viewed(a assignment) error {
	t := b.byName[a.table]
	wanted, inIdeal := t.ideal[a.name]
	if t.listed != nil && (t.ideal == nil || inIdeal) {
		t.listed[a.name] = true
	}
	var known *entry
	if b.Metadata != nil {
		known = b.Metadata.segments[a.name]
	}
	if known != nil {
		t.described++
	}
	if t.Skipped[a.name] {
		t.rowless++
	}
	if t.Skipped[a.name] || t.ideal != nil && !slices.ContainsFunc(wanted, replica.serving) {
		t.Ignored++
		return nil
	}
	if t.ideal == nil && b.Metadata != nil && t.holdIfStopped(a, known) {
		return nil
	}

	s := client.Segment{Table: a.table, Name: a.name}
	if t.ideal == nil {
		wanted = a.replicas
	}
	for _, r := range wanted {
		// A replica counts only if both files have it serving. They need not agree
		// on how: the view says CONSUMING for a while after a segment is committed.
		inView := slices.IndexFunc(a.replicas, func(v replica) bool { return v.server == r.server })
		if r.serving() && inView >= 0 && a.replicas[inView].serving() {
			s.Replicas = append(s.Replicas, r.server)
		} else {
			s.Offline = append(s.Offline, r.server)
		}
	}
	if len(wanted) == 0 {
		s.Offline = []string{Unassigned}
	}

	// A server that had yet to see the commit described only the rows that it had read, and gave no checksum.
	consumes := func(r replica) bool { return r.state == consuming }
	_, streamed := streamTable(a.name)
	serversLag := known != nil && known.fromServers && (streamed && known.crc == "" || slices.ContainsFunc(a.replicas, consumes))
	growing := known.uncommitted(serversLag || slices.ContainsFunc(wanted, consumes))
	empty, err := b.Metadata.describe(t, &s, growing)
	if err != nil {
		return fmt.Errorf("segment %q: %w", s.Name, err)
	}
	if empty { // Brokers prune it, and so never miss it.
		t.rowless++
		t.Ignored++
		return nil
	}
	// With one replica of each segment, there is only one way to read the table.
	t.MayUpsert = t.MayUpsert || b.Configs == nil && len(wanted) > 1 && strings.HasSuffix(t.Name, "_REALTIME")
	t.noteLevel(s.Name)
	if a.line == 0 {
		t.Absent++
	}
	t.Segments++
	if b.Metadata == nil && b.Configs == nil { // Then no segment has a partition to settle.
		return b.emit(s, a.line)
	}
	t.pending = append(t.pending, &pending{s, a.line, growing})
	return nil
}
