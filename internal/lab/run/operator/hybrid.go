package operator

import (
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

const day = 24 * time.Hour

// standing is how many hybrid tables there are at once. They stay until the run
// ends, since the balancer looks at retention only once a minute.
const standing = 6

// halves is a hybrid table whose segments are a day each, counted from today.
type halves struct {
	name, history, live string
	// next is the first day that the history lacks.
	next int
}

// today is read once, so that a run over midnight keeps its days.
var today = time.Now().Truncate(day)

func startOf(days int) int64 { return today.Add(time.Duration(days) * day).UnixMilli() }

// cover moves the boundary on by some days.
func (h *halves) cover(days int) client.Op {
	return client.Cover(h.name, startOf(h.next), startOf(h.next+days))
}

func (w *worker) daily(table string, days int) client.Segment {
	s := w.segment(table, startOf(days), w.some(2)...)
	s.End = new(startOf(days + 1))
	return s
}

// hybrids keeps hybrid tables whose history falls behind their live half's
// retention, and asks each for all of its rows.
func (w *worker) hybrids() error {
	var all []*halves
	for w.linger(500*time.Millisecond) && !w.timeIsUp() {
		if len(all) < standing {
			if h := w.makeHybrid(len(all)); h != nil {
				all = append(all, h)
			}
		} else if w.r.IntN(3) == 0 {
			w.advance(all[w.r.IntN(len(all))])
		}
		if len(all) > 0 {
			w.ask(client.Query{Table: all[w.r.IntN(len(all))].name})
		}
	}
	return nil
}

// makeHybrid makes halves with no day missing from both. They overlap by 0 to 2 days.
func (w *worker) makeHybrid(nth int) *halves {
	name := w.fresh("hybrid")
	h := &halves{name: w.table(name), history: w.table(name + "-history"), live: w.table(name + "-live"), next: -12}
	var ops []client.Op
	for days := -15; days < h.next; days++ {
		ops = append(ops, put(w.daily(h.history, days)))
	}
	for days := h.next - nth%3; days < 0; days++ {
		ops = append(ops, put(w.daily(h.live, days)))
	}
	if w.change(append(ops,
		settings(h.name, map[string]string{
			"history_table": h.history, "live_table": h.live, "handover": "time", "boundary": strconv.FormatInt(startOf(h.next), 10), recording.Expectation: recording.NoGap,
		}),
		settings(h.live, map[string]string{"retention": "3d", "replicas": "3"}),
	)...) == 0 {
		return nil
	}
	return h
}

// advance does one thing to a history, which may be a mistake.
func (w *worker) advance(h *halves) {
	switch w.r.IntN(5) {
	case 0: // A segment whose end is a year out.
		s := w.daily(h.history, h.next)
		*s.End += (365 * day).Milliseconds()
		if w.change(put(s), h.cover(0)) != 0 {
			w.ask(client.Query{Table: h.name})
		}
		w.clear(s)
	case 1: // A day that is taken back, perhaps after retention has counted on it.
		if version := w.change(put(w.daily(h.history, h.next)), h.cover(1)); version != 0 && w.linger(time.Second) && w.undo(version) == 0 {
			h.next++
		}
	default:
		if h.next < -1 && w.change(put(w.daily(h.history, h.next)), h.cover(1)) != 0 {
			h.next++
		}
	}
}
