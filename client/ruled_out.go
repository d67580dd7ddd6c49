package client

// Condition says that only rows with certain values in a column matter to a query. Routers skip the
// segments whose bounds show that they have none. Servers are not told, so the payload must still filter the rows.
// Each value is a number or a string. Give Min, Max or both, which are included; or else In.
type Condition struct {
	Column string `json:"column"`
	Min    any    `json:"min,omitempty"`
	Max    any    `json:"max,omitempty"`
	In     []any  `json:"in,omitempty"`
}

// RuledOut counts the segments in a query's range and partitions that could not change its answer, and were not read.
type RuledOut struct {
	// ByOrder are outside the narrower range from Start to End, in which the query found all the rows that it wanted.
	// Only the end that was narrowed is set.
	ByOrder int    `json:"by_order,omitempty"`
	Start   *int64 `json:"start,omitempty"`
	End     *int64 `json:"end,omitempty"`
	// ByBounds are the others, whose bounds allow no row that meets Query.Where.
	ByBounds int `json:"by_bounds,omitempty"`
}

// Count returns how many segments were ruled out in all.
func (r RuledOut) Count() int { return r.ByOrder + r.ByBounds }

func textsOf(where []Condition) (texts []string) {
	for _, c := range where {
		for _, value := range append([]any{c.Column, c.Min, c.Max}, c.In...) {
			if text, is := value.(string); is {
				texts = append(texts, text)
			}
		}
	}
	return texts
}
