package server

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// whyBarred says why a replica cannot give a column's true values, or returns "". It is the same for replicas of one shape.
func (r *replica) whyBarred(name string, terms *order.Terms) string {
	stored := r.file.StoredAs(name)
	switch _, inPath := r.file.Constant(name); {
	case inPath:
	case slices.Contains(r.Rounded, duck.Fold(stored.Name)):
		return fmt.Sprintf("column %q has decimals of over 38 digits, which could only be read rounded: save it with fewer, or as text", name)
	case r.cursor.Unread.Has(name) && r.topic != nil:
		return fmt.Sprintf("column %q has values in a topic that are not read yet: see that `tidemark-sql ingest` is running", name)
	case r.cursor.Unread.Has(name):
		return fmt.Sprintf("column %q has values in a stream whose first line does not name it: commit that stream to a new file that does", name)
	case r.awaitsAudit() && hasDouble(stored) && !terms.Accepts(r.Table):
		return fmt.Sprintf("column %q may have decimals that an old release rounded to doubles, and its file has not been checked: "+
			"put the file back and restart its servers, or if they were always doubles, run `tidemark-sql table set %s %s=true`", name, r.Table, schema.SettingTrueDoubles)
	}
	return ""
}

func hasDouble(c duck.Column) bool { return strings.Contains(c.Type, "DOUBLE") }

func (r *replica) awaitsAudit() bool {
	return !r.Audited && !r.Growing && slices.ContainsFunc(r.file.Stored, hasDouble)
}
