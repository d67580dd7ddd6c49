package pinot

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Lineage holds Pinot's record of which segments replace which. Both sides of a
// replacement stay online for hours, and brokers query only one. The zero value
// is empty.
type Lineage struct {
	tables map[string][]replacement
	// blanks counts empty files, which the controller sends for a table that has
	// never replaced a segment.
	blanks int
	// doubtful is set if one of those may be left by a failed request instead.
	doubtful bool
}

type replacement struct {
	from, to []string
	state    string
}

const (
	completed  = "COMPLETED"
	inProgress = "IN_PROGRESS"
	reverted   = "REVERTED"
)

// sides returns the segments that brokers query, and those that they skip.
func (r replacement) sides() (queried, skipped []string) {
	if r.state == completed {
		return r.to, r.from
	}
	return r.from, r.to
}

// Read adds the lineage in r: a reply of /segments/{table}/lineage, or records
// as ZooKeeper stores them. A reply may have its HTTP headers.
func (l *Lineage) Read(r io.Reader) error {
	if l.tables == nil {
		l.tables = map[string][]replacement{}
	}
	d, before := newDecoder(r), len(l.tables)
	empty, err := skipHeaders(d.in)
	if err != nil {
		return err
	}
	err = d.documents(func() error { return l.record(d) })
	if err == nil && len(l.tables) == before {
		l.blanks++
		l.doubtful = l.doubtful || !empty
	}
	return err
}

func (l *Lineage) record(d *decoder) error {
	var (
		table   string
		entries []replacement
		found   bool
	)
	each := func(read func(*decoder) (replacement, error)) error {
		found = true
		return d.object(func(id string) error {
			entry, err := read(d)
			if err == nil && !slices.Contains([]string{completed, inProgress, reverted}, entry.state) {
				err = fmt.Errorf("state %q is none of %s, %s and %s", entry.state, inProgress, completed, reverted)
			}
			if err != nil {
				return fmt.Errorf("entry %q: %w", id, err)
			}
			entries = append(entries, entry)
			return nil
		})
	}
	err := d.document(func(key string) (err error) {
		switch key {
		case "tableNameWithType", "id":
			table, err = d.scalar()
			return err
		case "lineageEntries":
			return each(readReplyEntry)
		case "listFields":
			return each(readStoredEntry)
		case "mapFields":
			// A stored view has "listFields" too, and would pass for an empty lineage.
			return d.object(func(key string) error {
				if key != "custom.map" {
					return errors.New("this is a view or an ideal state, not a segment lineage")
				}
				return d.Skip()
			})
		}
		return d.Skip()
	})
	if err != nil {
		return err
	}
	if !found || table == "" {
		return errors.New(`not a segment lineage: it has neither "tableNameWithType" and "lineageEntries", nor "id" and "listFields"`)
	}
	if _, twice := l.tables[table]; twice {
		return fmt.Errorf("a second lineage of table %q", table)
	}
	l.tables[table] = entries
	return nil
}

func readReplyEntry(d *decoder) (r replacement, err error) {
	var hasFrom, hasTo bool
	err = d.object(func(key string) (err error) {
		switch key {
		case "segmentsFrom":
			hasFrom = true
			r.from, err = d.texts()
		case "segmentsTo":
			hasTo = true
			r.to, err = d.texts()
		case "state":
			r.state, err = d.scalar()
		default:
			err = d.Skip()
		}
		return err
	})
	if err == nil && (!hasFrom || !hasTo) {
		err = errors.New(`it needs both "segmentsFrom" and "segmentsTo"`)
	}
	return r, err
}

// readStoredEntry reads [FROM, TO, STATE, TIME], where FROM and TO have commas between names.
func readStoredEntry(d *decoder) (replacement, error) {
	fields, err := d.texts()
	if err != nil {
		return replacement{}, err
	}
	if len(fields) < 4 {
		return replacement{}, fmt.Errorf("it has %d fields, and needs 4", len(fields))
	}
	comma := func(r rune) bool { return r == ',' }
	return replacement{strings.FieldsFunc(fields[0], comma), strings.FieldsFunc(fields[1], comma), fields[2]}, nil
}

// checkMoment refuses a lineage that was fetched at another moment than the list
// of segments, if the two together would leave rows in no queried segment.
func (t *table) checkMoment() error {
	listed := func(name string) bool { return t.listed[name] }
	descendants := t.descendantsOfListed()
	hasListedRows := func(name string) bool { return t.listed[name] || descendants[name] }
	for _, r := range t.lineage {
		queried, skipped := r.sides()
		// Retention may delete either side of a replacement that was given up.
		if r.state == reverted || !slices.ContainsFunc(skipped, hasListedRows) {
			continue
		}
		// It may delete an input of one that is still open, too. Had that ended since, Pinot would
		// have taken all of its inputs from the ideal state at once.
		if r.state == inProgress && t.ideal != nil && slices.ContainsFunc(queried, listed) {
			continue
		}
		for _, name := range queried {
			if t.listed[name] || t.Skipped[name] {
				continue
			}
			otherwise := "wait until Pinot has deleted the segments that it replaced"
			if r.state == inProgress {
				otherwise = "end that replacement in Pinot, with revertReplaceSegments and forceRevert=true"
			}
			return fmt.Errorf("the lineage of table %q has brokers query segment %q, which the other files lack: fetch them all again, with %s. If they are the same, %s",
				t.Name, name, idealStateRequest(t.Name), otherwise)
		}
	}
	return nil
}

// descendantsOfListed returns the segments to which listed ones have passed their rows, through any number of replacements.
func (t *table) descendantsOfListed() map[string]bool {
	takenBy := map[string][]int{}
	var next []int
	for i, r := range t.lineage {
		if r.state != completed {
			continue
		}
		for _, name := range r.from {
			takenBy[name] = append(takenBy[name], i)
			if t.listed[name] {
				next = append(next, i)
			}
		}
	}
	descendants, followed := map[string]bool{}, map[int]bool{}
	for ; len(next) > 0; next = next[1:] {
		if followed[next[0]] {
			continue
		}
		followed[next[0]] = true
		for _, name := range t.lineage[next[0]].to {
			descendants[name] = true
			next = append(next, takenBy[name]...)
			delete(takenBy, name)
		}
	}
	return descendants
}

func lineageRequest(table string) string {
	tableType := "OFFLINE"
	if strings.HasSuffix(table, "_REALTIME") {
		tableType = "REALTIME"
	}
	return fmt.Sprintf("/segments/%s/lineage?type=%s from the controller with curl -i, and give it with --lineage", rawName(table), tableType)
}
