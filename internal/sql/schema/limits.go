package schema

import (
	"encoding/json"
	"strings"

	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

// OwnPrefix begins the names that a statement's plan makes. No table or column with such a name can be read.
const OwnPrefix = "tidemark:"

// IsOwn reports whether a name has that prefix.
func IsOwn(name string) bool { return strings.HasPrefix(duck.Fold(name), OwnPrefix) }

// spareBytes of a table's settings are for one more column, the name of its time, and a longer type for each column.
const spareBytes = 7 << 10

// IsFull reports whether a table's settings may lack the room for one more column than these.
func IsFull(columns []duck.Column) bool {
	text, _ := json.Marshal(columns) // Strings cannot fail.
	return len(text) > mostPieces*bounds.PieceBytes-spareBytes
}

// GroupRows is how many rows of some columns DuckDB should write as one row group. It holds a whole group in memory, at 16 bytes
// for each text, NULL or not.
func GroupRows(columns []duck.Column) int {
	const usual, mostValues = 122_880, 8 << 20
	return min(usual, mostValues/max(1, len(columns)))
}
