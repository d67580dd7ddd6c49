package pinot

import (
	"fmt"
	"iter"
	"strconv"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
)

// CheckStreams refuses to put a new stream under a hybrid table until the operator has said how far back it goes.
// The lag leaves the history's last day to the stream. A fresh one lacks that day, and a replay may have more of it than the history.
// stored and segments are the store's, before the import.
func CheckStreams(imported []Table, stored map[string]client.Table, segments iter.Seq2[client.Segment, error]) error {
	for _, p := range pairsOf(imported, stored) {
		settings := stored[p.name].Settings
		if !p.joined || !hybrid.Lags(settings) || p.live.imported == nil {
			continue
		}
		// What was said of an earlier stream does not show that this one goes back as far.
		start, named := p.live.setting(settingStreamStart), settings[settingStreamStart]
		ofThisStream := start == p.live.stored.Settings[settingStreamStart] || start == named
		if !p.live.isNew() {
			made, err := p.live.imported.remadeAt(segments)
			if err != nil {
				return err
			}
			if made == 0 {
				continue
			}
			// The operator may have named it before its first commit, by a time that is more exact.
			namedAt, _ := strconv.ParseInt(named, 10, 64) // Unset is 0.
			start, ofThisStream = strconv.FormatInt(made, 10), namedAt >= made
		}
		if !ofThisStream || !hybrid.IsStated(settings) {
			// The setting also vouches for the history before it, and the store's may end in a half-pushed day.
			return fmt.Errorf("first import %s_OFFLINE by itself, from files fetched with tableType=OFFLINE, so that the history is up to date; then: %s",
				p.name, p.askForWholeFrom(map[string]string{settingStreamStart: start}))
		}
	}
	return nil
}

// noteFirst notes a segment that is the first of its stream partition so far.
func (t *table) noteFirst(name string) {
	stream, sequence, ok := splitRealtimeName(name)
	if _, least, noted := splitRealtimeName(t.firsts[stream]); ok && (!noted || sequence < least) {
		t.firsts[stream] = name
	}
}

// remadeAt returns the minute in which a table was made again, or 0 if it has the stream that the store knows.
// A stored segment that was made before its partition's first, and has no lower number, is of an earlier stream.
// No commit changes that.
func (t *Table) remadeAt(stored iter.Seq2[client.Segment, error]) (at int64, _ error) {
	if len(t.firsts) == 0 {
		return 0, nil
	}
	for s, err := range stored {
		if err != nil {
			return 0, err
		}
		if s.Table != t.Name {
			continue
		}
		stream, sequence, _ := splitRealtimeName(s.Name)
		first := t.firsts[stream]
		_, least, _ := splitRealtimeName(first)
		if s.Name == first { // An earlier import has brought this stream in.
			return 0, nil
		}
		if made := madeBy(s.Name); made > 0 && sequence >= least && made < madeBy(first) {
			at = max(at, madeBy(first)-minute)
		}
	}
	return at, nil
}
