package ops_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgregory.net/rapid"
)

// The model's times are ticks from origin. A stream gives each of two partitions one row a tick.
const (
	tickMS   = 6 * hourMS
	dayTicks = 4
	never    = 1 << 30
)

// origin is so long ago that no stream overtakes the clock.
var origin = dawn - 3000*dayTicks*tickMS

type row struct{ id, at, partition int }

// piece is a segment, with the rows that it really has.
type piece struct {
	table      string
	partition  int
	start, end int
	filling    bool
	rows       []row
}

// world is the truth about a hybrid table. It knows nothing of how the store chooses a boundary.
type world struct {
	// kind is "growing", "unranged" or "sealed": how the stream's newest rows are listed.
	kind        string
	now, serial int
	pieces      map[string]piece
	dropped     map[string]piece
	// source has the rows from which the history is built.
	source map[row]bool
	// late rows came below the boundary, and so are owed only once the history has them.
	late map[row]bool
	// outages has the times at which a stream that went on got no rows.
	outages []int
	// vouched is the latest whole_from that a writer has stated. Earlier rows are the history's to bring.
	vouched int
	// stating is the whole_from of the change being made, or never.
	stating int
	// dropsTable is the half that the change being made drops before it lists any segment, if any.
	dropsTable string
}

func (w *world) clone() *world {
	c := *w
	c.pieces, c.dropped, c.source, c.late = maps.Clone(w.pieces), maps.Clone(w.dropped), maps.Clone(w.source), maps.Clone(w.late)
	c.stating, c.dropsTable = never, ""
	return &c
}

func (w *world) names(keep func(piece) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.pieces)), func(name string) bool { return !keep(w.pieces[name]) })
}

func finishedLive(p piece) bool { return p.table == "new" && !p.filling }

func (w *world) list(p piece) {
	w.serial++
	w.pieces[fmt.Sprintf("s%03d", w.serial)] = p
}

func (w *world) newRow(at, partition int) row {
	w.serial++
	r := row{w.serial, at, partition}
	w.source[r] = true
	return r
}

// sealedOf is a live segment whose range is cut to its rows.
func sealedOf(rows []row) piece {
	p := piece{table: "new", partition: rows[0].partition, start: never, end: -never, rows: rows}
	for _, r := range rows {
		p.start, p.end = min(p.start, r.at), max(p.end, r.at+1)
	}
	return p
}

// ingest gives rows of one partition to the stream.
func (w *world) ingest(rows ...row) {
	if w.kind == "sealed" {
		w.list(sealedOf(rows))
		return
	}
	for _, name := range w.names(func(p piece) bool { return p.filling && p.partition == rows[0].partition }) {
		p := w.pieces[name]
		p.rows = slices.Concat(p.rows, rows)
		w.pieces[name] = p
	}
}

// tick moves the stream on. The first partition also gets rows of the given times.
func (w *world) tick(boundary int, lateAt ...int) {
	for partition := range 2 {
		rows := []row{w.newRow(w.now, partition)}
		for _, at := range lateAt[:len(lateAt)*(1-partition)] {
			rows = append(rows, w.newRow(at, partition))
		}
		for _, r := range rows {
			w.late[r] = r.at < boundary
		}
		w.ingest(rows...)
	}
	w.now++
}

// pause lets time pass in which only the batch gets the rows.
func (w *world) pause(ticks int) {
	for range ticks {
		w.newRow(w.now, 0)
		w.newRow(w.now, 1)
		w.now++
	}
}

// remake puts a new stream in the place of the live half. It begins now, and commits once.
func (w *world) remake() {
	maps.DeleteFunc(w.pieces, func(_ string, p piece) bool { return p.table == "new" })
	clear(w.dropped)
	for partition := range 2 {
		if w.kind != "sealed" {
			w.list(piece{table: "new", partition: partition, filling: true})
		}
	}
	w.tick(0)
	w.commit(0)
	w.commit(1)
}

func (w *world) commit(partition int) {
	for _, name := range w.names(func(p piece) bool { return p.filling && p.partition == partition && len(p.rows) > 0 }) {
		w.list(sealedOf(w.pieces[name].rows))
		w.list(piece{table: "new", partition: partition, filling: true})
		delete(w.pieces, name)
	}
}

// handOver leaves a filling segment as it is, and gives its partition to a new one, which commits the rest of the day.
func (w *world) handOver(name string) {
	old := w.pieces[name]
	delete(w.pieces, name)
	w.list(piece{table: "new", partition: old.partition, filling: true})
	for w.tick(0); w.now%dayTicks != 0; {
		w.tick(0)
	}
	w.commit(old.partition)
	w.pieces[name] = old
}

// showsAsHole reports whether a filling segment has a row from the boundary on that no finished one of its partition spans.
func (w *world) showsAsHole(name string, boundary int) bool {
	return slices.ContainsFunc(w.pieces[name].rows, func(r row) bool {
		return r.at >= boundary && len(w.names(func(p piece) bool {
			return finishedLive(p) && p.partition == r.partition && p.start <= r.at && r.at < p.end
		})) == 0
	})
}

func (w *world) historyEnd() (end int) {
	for _, name := range w.names(func(p piece) bool { return p.table == "old" }) {
		end = max(end, w.pieces[name].end)
	}
	return end
}

// push builds the history up to a day's end. The lag allows that day alone to lack
// rows: it gets those of its first ticks, in its first partitions.
func (w *world) push(end, ticks, partitions int) {
	for start := 0; start < end; start += dayTicks {
		for partition := range 2 {
			last := start+dayTicks == end
			if last && partition >= partitions {
				continue
			}
			p := piece{table: "old", partition: partition, start: start, end: start + dayTicks}
			for r := range w.source {
				if r.partition == partition && p.start <= r.at && r.at < p.end && (!last || r.at < start+ticks) {
					p.rows = append(p.rows, r)
				}
			}
			w.pieces[fmt.Sprint("day", start/dayTicks, "-", partition)] = p
		}
	}
}

func (w *world) takeBackLastDay() {
	end := w.historyEnd()
	maps.DeleteFunc(w.pieces, func(_ string, p piece) bool { return p.table == "old" && p.end == end })
}

// giveUp takes rows out of the live half. They are deleted, and the history will not bring
// them, only if it has nothing of their time and older rows of their partition stay.
func (w *world) giveUp(rows []row) {
	for _, r := range rows {
		pushed := w.names(func(p piece) bool { return p.table == "old" && p.partition == r.partition && r.at < p.end })
		older := w.names(func(p piece) bool { return finishedLive(p) && p.partition == r.partition && p.start < r.at })
		if len(pushed) == 0 && len(older) > 0 {
			delete(w.source, r)
		}
	}
}

func (w *world) drop(name string) {
	p := w.pieces[name]
	delete(w.pieces, name)
	w.dropped[name] = p
	w.giveUp(p.rows)
}

func (w *world) putBack(name string, boundary int) {
	w.pieces[name] = w.dropped[name]
	delete(w.dropped, name)
	for _, r := range w.pieces[name].rows {
		w.late[r] = w.late[r] || !w.source[r] && r.at < boundary
		w.source[r] = true
	}
}

// trim keeps a segment's rows on one side of a time.
func (w *world) trim(name string, at int, keepsEarlier bool) {
	var kept, cut []row
	for _, r := range w.pieces[name].rows {
		if r.at < at == keepsEarlier {
			kept = append(kept, r)
		} else {
			cut = append(cut, r)
		}
	}
	if len(kept) > 0 {
		w.pieces[name] = sealedOf(kept)
		w.giveUp(cut)
	}
}

// compact merges a partition's two oldest live segments.
func (w *world) compact(partition int) {
	if names := w.names(func(p piece) bool { return finishedLive(p) && p.partition == partition }); len(names) > 1 {
		w.list(sealedOf(slices.Concat(w.pieces[names[0]].rows, w.pieces[names[1]].rows)))
		delete(w.pieces, names[0])
		delete(w.pieces, names[1])
	}
}

// rowsOf counts the copies of each row in a half.
func (w *world) rowsOf(table string) map[row]int {
	rows := map[row]int{}
	for _, p := range w.pieces {
		for _, r := range p.rows {
			if p.table == table {
				rows[r]++
			}
		}
	}
	return rows
}

// state has a writer say truly from when the live half has every row.
func (w *world) state() {
	live := w.rowsOf("new")
	w.stating = 0
	for r := range w.source {
		if live[r] == 0 {
			w.stating = max(w.stating, r.at+1)
		}
	}
	w.vouched = max(w.vouched, w.stating)
}

// looksQuiet reports whether a row is of an outage that later segments, by a compaction or a late row, have left under a day of.
func (w *world) looksQuiet(r row) bool {
	from, to := -never, never
	for _, name := range w.names(func(p piece) bool { return finishedLive(p) && p.partition == r.partition }) {
		if p := w.pieces[name]; p.start <= r.at {
			from = max(from, p.end)
		} else {
			to = min(to, p.start)
		}
	}
	return slices.Contains(w.outages, r.at) && (r.at < from || to-from < dayTicks)
}

// check reads each half on its side of a boundary.
func (w *world) check(t *rapid.T, boundary int) {
	history, live := w.rowsOf("old"), w.rowsOf("new")
	for _, r := range slices.Concat(slices.Collect(maps.Keys(history)), slices.Collect(maps.Keys(live))) {
		reads := live[r]
		if r.at < boundary {
			reads = history[r]
		}
		if excused := history[r] == 0 && (w.late[r] || r.at < w.vouched); reads != 1 && !excused && (r.at < boundary || !w.looksQuiet(r)) {
			t.Fatalf("row %+v is read %d times with the boundary at %d", r, reads, boundary)
		}
	}
}

// line spells a segment as the store sees it.
func (w *world) line(name string) string {
	p := w.pieces[name]
	text := fmt.Sprintf(`"table":%q,"segment":%q,"partition":%d,"replicas":["a"]`, p.table, name, p.partition)
	if p.filling {
		return fmt.Sprintf(`%s,"growing":%t`, text, w.kind == "growing")
	}
	return fmt.Sprintf(`%s,"start":%d,"end":%d,"rows":%d`, text, origin+int64(p.start)*tickMS, origin+int64(p.end)*tickMS, len(p.rows))
}

// opsSince returns the ops that take the placement from an earlier world to this one.
func (w *world) opsSince(earlier *world) string {
	var ops []string
	if w.dropsTable != "" {
		ops = append(ops, fmt.Sprintf(`{"op":"drop_table","table":%q}`, w.dropsTable))
	}
	for _, name := range slices.Sorted(maps.Keys(earlier.pieces)) {
		if _, kept := w.pieces[name]; !kept && earlier.pieces[name].table != w.dropsTable {
			ops = append(ops, fmt.Sprintf(`{"op":"drop","table":%q,"segment":%q}`, earlier.pieces[name].table, name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.pieces)) {
		if _, was := earlier.pieces[name]; !was || earlier.line(name) != w.line(name) || w.pieces[name].table == w.dropsTable {
			ops = append(ops, `{"op":"put",`+w.line(name)+`}`)
		}
	}
	if w.dropsTable != "" {
		ops = append(ops, partitioned(w.dropsTable))
	}
	if w.stating != never {
		ops = append(ops, fmt.Sprintf(`{"op":"table","table":"h","settings":{"whole_from":"%d"}}`, origin+int64(w.stating)*tickMS))
	}
	return strings.Join(ops, ",")
}
