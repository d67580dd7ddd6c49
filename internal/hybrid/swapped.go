package hybrid

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// History that was built apart shares no offset with the stream. So a live row of its time may be one that it has too, or a
// late one that it lacks, and nothing tells those apart. A swap waits until there is none, and an answer that reads a later one says so.

// SettingSwapped lists the times of a history that were built apart, as in "0..100,200..300".
const SettingSwapped = "x_swapped"

// mostSwapped periods fit in a setting.
const mostSwapped = 16

// ParseSwapped reads that setting. One that cannot be read stands for all time.
func ParseSwapped(text string) Times {
	var spans Spans
	for period := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		from, to, _ := strings.Cut(period, "..")
		start, badStart := parseEdge(from, placement.NoStart)
		end, badEnd := parseEdge(to, placement.NoEnd)
		if badStart != nil || badEnd != nil || start >= end {
			return Times{{placement.NoStart, placement.NoEnd}}
		}
		spans = append(spans, span{start, end})
	}
	return spans.Times()
}

func parseEdge(text string, open int64) (int64, error) {
	if text == "" {
		return open, nil
	}
	return plan.ParseTime(text)
}

// WithSwapped returns that setting with one more period. Past a limit, the earliest two become one.
func WithSwapped(text string, start, end int64) string {
	times := append(Spans(ParseSwapped(text)), span{start, end}).Times()
	for ; len(times) > mostSwapped; times = times[1:] {
		times[1].start = times[0].start
	}
	edge := func(at int64) string {
		if at == placement.NoStart || at == placement.NoEnd {
			return ""
		}
		return fmt.Sprint(at)
	}
	periods := make([]string, len(times))
	for i, s := range times {
		periods[i] = edge(s.start) + ".." + edge(s.end)
	}
	return strings.Join(periods, ",")
}

// All yields the start and the end of each span.
func (t Times) All() iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for _, s := range t {
			if !yield(s.start, s.end) {
				return
			}
		}
	}
}

// CountPath is where a server takes a [CountRequest], by POST. One that lacks it cannot say.
const CountPath = "/v1/growing/count"

// CountRequest asks how many rows a growing segment has of a period, once its replica has read all that the stream has now.
type CountRequest struct {
	Table   string `json:"table"`
	Segment string `json:"segment"`
	URI     string `json:"uri"`
	Content string `json:"content"`
	// Settings are the table's, which say what a row's time is.
	Settings map[string]string `json:"settings"`
	Start    int64             `json:"start"`
	End      int64             `json:"end"`
}

// Count answers a [CountRequest]. Rows is required, so that no other reply passes for none.
type Count struct {
	Rows *int64 `json:"rows"`
	// Timeless rows are of no period, and any history may have them.
	Timeless int64 `json:"timeless"`
}
