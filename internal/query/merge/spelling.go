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

// noteSpelling takes a name that the Spec lacks, as it was written. m.sortable has it unescaped.
func (m *Merger) noteSpelling(written []byte) {
	length := len(m.sortable)
	m.sortable = appendFolded(m.sortable, m.sortable)
	for _, i := range m.spec.byFold[string(m.sortable[length:])] {
		if len(m.respelled) == 0 {
			m.respelled = extend(m.respelled, len(m.spec.columns), &m.pacer)
		}
		m.respelled[i] = written
	}
}

// checkSpellings refuses the current row if it has one of the Spec's columns only in another case.
func (m *Merger) checkSpellings() error {
	defer m.forgetSpellings()
	for i, written := range m.respelled {
		if written != nil && m.row[i] == nil {
			return m.spec.columns[i].blame(fmt.Errorf("a row spells it %.60q; have every server give it one name, as with AS in SQL", written))
		}
	}
	return nil
}

func (m *Merger) forgetSpellings() {
	clear(m.respelled)
	m.respelled = m.respelled[:0]
}
