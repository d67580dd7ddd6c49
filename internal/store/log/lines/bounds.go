package lines

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/client"
)

var kindNames = [...]string{bounds.Unknown: "unknown", bounds.Empty: "empty", bounds.Number: "number", bounds.Text: "text"}

// Bounds returns a segment's bounds, for people to read. They are in no placement line, since no writer may state them.
func Bounds(set bounds.Set) (columns []client.ColumnBounds) {
	for name, r := range set.All() {
		b := client.ColumnBounds{Column: name, Kind: kindNames[r.Kind()]}
		if r.Kind() == bounds.Number {
			least, most := r.Numbers()
			b.Min, b.Max = fmt.Sprint(least), fmt.Sprint(most)
		} else {
			least, most := r.Texts()
			b.Min, b.Max = strings.ToValidUTF8(least, ""), strings.ToValidUTF8(most, "")
		}
		columns = append(columns, b)
	}
	return columns
}
