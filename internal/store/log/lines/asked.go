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

// EncodeSettings returns settings for [WriteExported], or nil if there are none.
func EncodeSettings(settings placement.Attrs) json.RawMessage {
	if len(settings) == 0 {
		return nil
	}
	encoded, _ := json.Marshal(settings) // Strings always encode.
	return encoded
}

// WriteExported writes the JSON of [Asked], with the table's settings if any are given.
// It says that its offline replicas were switched off, which an import does not take for granted.
func WriteExported(w *jx.Writer, table string, s placement.Segment, name Names, settings json.RawMessage) {
	if len(s.Offline) > len(s.Disabled) {
		s = asked(s)
	}
	WriteSegment(w, table, &s, name)
	if len(s.Offline) > 0 {
		w.Buf = append(w.Buf[:len(w.Buf)-len("}")], `,"switched_off":true}`...)
	}
	if len(settings) > 0 {
		w.Buf = fmt.Appendf(w.Buf[:len(w.Buf)-len("}")], `,"settings":%s}`, settings)
	}
}

func asked(s placement.Segment) placement.Segment {
	s.Online = slices.DeleteFunc(slices.Concat(s.Online, s.Offline), func(id placement.ServerID) bool { return slices.Contains(s.Disabled, id) })
	s.Offline = s.Disabled
	return s
}
