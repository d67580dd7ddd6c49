package lines

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// Asked returns s as a writer had asked for it. Only replicas that a writer switched off
// are offline, and not those that are loading or lagging.
func Asked(table string, s placement.Segment, name Names) client.Segment {
	return Segment(table, new(asked(s)), name)
}

// ExportFields returns the fields that end each exported line of a table: any settings, and the version
// and the store that it is from. They are on every line, since users filter exports.
func ExportFields(settings placement.Attrs, base uint64, store string) []byte {
	encoded, _ := json.Marshal(struct { // Strings and numbers always encode.
		Settings placement.Attrs `json:"settings,omitempty"`
		Base     uint64          `json:"base"`
		Store    string          `json:"store,omitempty"`
	}{settings, base, store})
	return encoded[len("{") : len(encoded)-len("}")]
}

// WriteExported writes the JSON of [Asked], with its table's [ExportFields].
// It says that its offline replicas were switched off, which an import does not take for granted.
func WriteExported(w *jx.Writer, table string, s placement.Segment, name Names, fields []byte) {
	if len(s.Offline) > len(s.Disabled) {
		s = asked(s)
	}
	WriteSegment(w, table, &s, name)
	if len(s.Offline) > 0 {
		w.Buf = append(w.Buf[:len(w.Buf)-len("}")], `,"switched_off":true}`...)
	}
	w.Buf = fmt.Appendf(w.Buf[:len(w.Buf)-len("}")], ",%s}", fields)
}

func asked(s placement.Segment) placement.Segment {
	s.Online = slices.DeleteFunc(slices.Concat(s.Online, s.Offline), func(id placement.ServerID) bool { return slices.Contains(s.Disabled, id) })
	s.Offline = s.Disabled
	return s
}
