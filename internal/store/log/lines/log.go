package lines

import (
	"encoding/json"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// LogNames names every server that entries mention, retired ones included.
// head is the snapshot at their end.
func LogNames(head *placement.Snapshot, entries []logentry.Entry) Names {
	d := NewDirectory(head)
	searched := false
	return func(id placement.ServerID) string {
		if !searched && int(id) < len(d) && d[id] == "" {
			searched = true
			for _, e := range entries {
				if step, err := history.Scan(e); err == nil { // Whoever shows e meets its error.
					for _, s := range step.Before.Servers {
						d[s.ID] = s.Name
					}
				}
			}
		}
		return d.Name(id)
	}
}

// Heading returns a step's log line without Remove and Put.
func Heading(step history.Step, name Names) client.LogLine {
	line := attribution(step)
	for _, s := range step.Delta.Servers {
		i := slices.IndexFunc(step.Before.Servers, func(old placement.Server) bool { return old.ID == s.ID })
		set(&line.Servers, s.Name, client.State(s.State().String()))
		if (i < 0 && s.Address != "") || (i >= 0 && step.Before.Servers[i].Address != s.Address) {
			set(&line.Addresses, s.Name, s.Address)
		}
	}
	for _, id := range step.Delta.Retire {
		line.RetiredServers = append(line.RetiredServers, name(id))
	}
	for _, t := range step.Delta.Tables {
		if t.Drop {
			line.DroppedTables = append(line.DroppedTables, t.Name)
		}
		if t.Settings != nil && (len(t.Settings) > 0 || len(t.Put) == 0 && !t.Take || len(before(step, t.Name).Settings) > 0) {
			set(&line.Settings, t.Name, map[string]string(t.Settings))
		}
	}
	return line
}

func set[V any](m *map[string]V, key string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[key] = value
}

func before(step history.Step, table string) placement.TableDelta {
	for _, t := range step.Before.Tables {
		if t.Name == table {
			return t
		}
	}
	return placement.TableDelta{}
}

// WriteLog writes a step's whole log line. One can be tens of megabytes, so it
// calls spill after each segment, which may empty w.
func WriteLog(w *jx.Writer, step history.Step, name Names, spill func() error) error {
	heading, err := json.Marshal(Heading(step, name))
	w.Raw(heading[:max(len(heading), 1)-1])
	items := 0
	item := func(opening string) {
		if items++; items == 1 {
			w.RawStr(opening)
		} else {
			w.Comma()
		}
		if err == nil {
			err = spill()
		}
	}
	endList := func() {
		if items > 0 {
			w.ArrEnd()
		}
		items = 0
	}
	removed := func(table, segment string) {
		item(`,"remove":[`)
		w.RawStr(`{"table":`)
		w.Str(table)
		w.RawStr(`,"segment":`)
		w.Str(segment)
		w.ObjEnd()
	}
	dropped := map[string]bool{}
	for _, t := range step.Delta.Tables {
		for _, segment := range t.Remove {
			removed(t.Name, segment)
		}
		if t.Drop {
			dropped[t.Name] = true
		}
	}
	if len(dropped) > 0 {
		for ref := range step.Overwritten() {
			if err != nil {
				return err
			}
			if dropped[ref.Table] {
				removed(ref.Table, ref.Name)
			}
		}
	}
	for _, switched := range step.Switches {
		for before, after := range switched.Edits() {
			if err != nil {
				return err
			}
			if after == nil {
				removed(switched.Table, before.Name)
			}
		}
	}
	endList()
	for _, switched := range step.Switches {
		for s := range switched.After.Besides(switched.Before) {
			if err != nil {
				return err
			}
			item(`,"put":[`)
			WriteSegment(w, switched.Table, s, name)
		}
	}
	for _, t := range step.Delta.Tables {
		for i := range t.Put {
			item(`,"put":[`)
			WriteSegment(w, t.Name, &t.Put[i], name)
		}
	}
	endList()
	w.ObjEnd()
	return err
}

// Excerpt returns the log line of a step that touched ref, cut down to that.
func Excerpt(step history.Step, ref history.Ref, name Names) client.LogLine {
	line := attribution(step)
	for _, w := range step.Switches {
		if w.Table != ref.Table {
			continue
		}
		if s, put := w.After.Lookup(ref.Name); put {
			line.Put = []client.Segment{Segment(w.Table, &s, name)}
			return line
		}
	}
	for _, t := range step.Delta.Tables {
		i := slices.IndexFunc(t.Put, func(s placement.Segment) bool { return s.Name == ref.Name })
		if t.Name == ref.Table && i >= 0 {
			line.Put = []client.Segment{Segment(t.Name, &t.Put[i], name)}
			return line
		}
	}
	line.Remove = []client.SegmentRef{client.SegmentRef(ref)}
	return line
}

func attribution(step history.Step) client.LogLine {
	return client.LogLine{Version: step.Delta.Version, ID: step.ID, Time: step.Time, Writer: step.Writer, RequestID: step.RequestID}
}
