package merge

import (
	"fmt"
	"unicode"
	"unicode/utf8"
)

// SQL finds a column in any case, but names it in a result as the segment does. So two servers can
// spell one column differently. Other engines tell such names apart, so neither reading is safe.

// appendFolded appends a name in the one spelling that all its cases share.
func appendFolded(dst, name []byte) []byte {
	for len(name) > 0 {
		r, size := utf8.DecodeRune(name)
		dst = utf8.AppendRune(dst, unicode.ToLower(unicode.ToUpper(r)))
		name = name[size:]
	}
	return dst
}

// names is what a merge has seen of the rows' names.
type names struct {
	// For each of the Spec's columns:
	places    []int    // where the current row has it, or -1
	present   []bool   // whether any row had it
	respelled []string // the current row's name for it in another case; empty while there is no such name

	hasUnnamed bool
	unnamed    []byte // the start of a column that some row had and the Spec does not name
}

// quotedName is as much of a name as an error shows.
const quotedName = 60 * utf8.UTFMax

func (n *names) forgetNames(columns int, p *pacer) {
	n.places, n.present, n.hasUnnamed = resize(n.places, columns, p), extend(n.present[:0], columns, p), false
}

// forgetPlaces begins a row.
func (n *names) forgetPlaces() {
	for i := range n.places {
		n.places[i] = -1
	}
	n.respelled = n.respelled[:0]
}

func (n *names) noteUnnamed(name []byte) {
	n.hasUnnamed, n.unnamed = true, append(n.unnamed[:0], name[:min(len(name), quotedName)]...)
}

// columnNamed returns the Spec's column with the name that m.sortable has, or -1.
func (m *Merger) columnNamed() int {
	name := m.sortable
	if column, named := m.spec.byName[string(name)]; named {
		return column
	}
	m.noteUnnamed(name)
	m.sortable = appendFolded(name, name)
	for _, i := range m.spec.byFold[string(m.sortable[len(name):])] {
		if len(m.respelled) == 0 {
			m.respelled = extend(m.respelled, len(m.spec.columns), &m.pacer)
		}
		m.respelled[i] = string(m.unnamed)
	}
	return -1
}

// checkSpellings refuses the current row if it has one of the Spec's columns only in another case.
func (m *Merger) checkSpellings() error {
	for i, written := range m.respelled {
		if written != "" && m.places[i] < 0 {
			return m.spec.columns[i].blame(fmt.Errorf("a row spells it %.60q; have every server give it one name, as with AS in SQL", written))
		}
	}
	return nil
}
