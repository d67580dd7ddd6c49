package ledger

import (
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// A burst leaves the leader a hundred thousand facts to read each second, nearly all of three forms:
//
//	{"on":[3,5],"ends":[41]}                  an entry, with or without its ends
//	[{"table":"t","name":"s","id":7}, ...]    a list of successors
//	{"incarnation":"x","since":9}             a run
//
// Those are read here, in a tenth of the time, and the sequencer's builder writes entries here too. Anything else is left to encoding/json.

func encodeEntry(e *Entry) string {
	rare := len(e.Digests) + len(e.NameEnds) + len(e.Later) + len(e.Passed) + len(e.Orphans)
	if len(e.Servers) == 0 || rare > 0 || e.LaterReadTo != 0 || e.ReadTo != 0 || e.Waived || e.Growing {
		return encode(*e)
	}
	b := appendNumbers(append(make([]byte, 0, 64), `{"on":`...), e.Servers)
	if len(e.Ends) > 0 {
		b = appendNumbers(append(b, `,"ends":`...), e.Ends)
	}
	return string(append(b, '}'))
}

// appendNumbers needs at least one.
func appendNumbers[T ~uint32 | ~uint64](b []byte, list []T) []byte {
	before := byte('[')
	for _, n := range list {
		b = strconv.AppendUint(append(b, before), uint64(n), 10)
		before = ','
	}
	return append(b, ']')
}

// hasServers reports whether an encoded entry has any. They come first, in every form.
func hasServers(text string) bool { return strings.HasPrefix(text, `{"on":`) }

func decodeEntry(text string) Entry {
	r := reader{rest: text}
	r.expect(`{"on":`)
	e := Entry{Servers: numbers[placement.ServerID](&r)}
	if r.skip(`,"ends":`) {
		e.Ends = numbers[placement.Version](&r)
	}
	if r.unusual || r.rest != "}" {
		return decode[Entry](text)
	}
	return e
}

func decodeSuccessors(text string) []successor {
	r := reader{rest: text}
	r.expect("[")
	list := make([]successor, 0, strings.Count(text, "{"))
	for more := true; more && !r.unusual; more = r.skip(",") {
		var s successor
		r.expect(`{"table":"`)
		s.Table = r.text()
		r.expect(`","name":"`)
		s.Name = r.text()
		r.expect(`","id":`)
		s.ID = r.number()
		r.expect("}")
		list = append(list, s)
	}
	if r.unusual || r.rest != "]" {
		return decode[[]successor](text)
	}
	return list
}

func decodeRun(text string) (run Run) {
	r := reader{rest: text}
	r.expect(`{"incarnation":"`)
	run.Incarnation = r.text()
	r.expect(`","since":`)
	run.Since = r.number()
	if r.unusual || r.rest != "}" {
		return decode[Run](text)
	}
	return run
}

// reader notes when its text is not of the usual form. What it has returned then means nothing.
type reader struct {
	rest    string
	unusual bool
}

func (r *reader) skip(prefix string) (found bool) {
	r.rest, found = strings.CutPrefix(r.rest, prefix)
	return found
}

func (r *reader) expect(prefix string) { r.unusual = !r.skip(prefix) || r.unusual }

// until reads up to any of some bytes.
func (r *reader) until(bytes string) (text string) {
	end := max(0, strings.IndexAny(r.rest, bytes))
	text, r.rest = r.rest[:end], r.rest[end:]
	return text
}

// text stops at an escape, where no closing quote can follow.
func (r *reader) text() string { return r.until(`"\`) }

func (r *reader) number() uint64 {
	n, err := strconv.ParseUint(r.until(",]}"), 10, 64)
	r.unusual = err != nil || r.unusual
	return n
}

func numbers[T ~uint32 | ~uint64](r *reader) []T {
	r.expect("[")
	list := make([]T, 0, 3)
	for more := true; more && !r.unusual; more = r.skip(",") {
		list = append(list, T(r.number()))
	}
	r.expect("]")
	return list[:len(list):len(list)]
}
