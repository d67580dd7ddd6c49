package order

import (
	"encoding/json"
	"slices"
	"strings"
)

// termsMark begins a comment before the SQL, for the same reason as [unlikeMark]: servers of format 5 pass over it.
const termsMark = "-- terms "

// Terms is what a gateway of format 6 adds to an order. To have them says that it can read a [Result] with warnings.
type Terms struct {
	// TrueDoubles names those of the tables whose operator has accepted the doubles that no audit has cleared.
	TrueDoubles []string `json:"true_doubles,omitempty"`
	// Reads, unless it is nil, has the places of the only columns of the share that the SQL could mean.
	// It saves binding the others, and a server that passes over it gives the same rows.
	Reads []int `json:"reads,omitempty"`
	// Swapped is set for a hybrid table with history that was built apart.
	Swapped *Swapped `json:"swapped,omitempty"`
}

// Swapped asks for a warning of any row that the table Live has at one of some times.
type Swapped struct {
	Live  string `json:"live"`
	Times string `json:"times"` // As in hybrid.SettingSwapped.
}

// Accepts reports whether a table's unaudited doubles may be read. A gateway of format 5
// cannot pass on an operator's word, so until it is upgraded, it is answered as it used to be.
func (t *Terms) Accepts(table string) bool { return t == nil || slices.Contains(t.TrueDoubles, table) }

// MayRead reports whether the SQL could mean the share's column at a place.
func (t *Terms) MayRead(place int) bool {
	return t == nil || t.Reads == nil || slices.Contains(t.Reads, place)
}

func (t *Terms) before(sql string) string {
	if t == nil {
		return sql
	}
	text, _ := json.Marshal(t) // Strings cannot fail.
	return termsMark + string(text) + "\n" + sql
}

func (o *Order) takeTerms() error {
	rest, marked := strings.CutPrefix(o.SQL, termsMark)
	if !marked {
		return nil
	}
	text, sql, _ := strings.Cut(rest, "\n")
	o.SQL = sql
	return json.Unmarshal([]byte(text), &o.Terms)
}
