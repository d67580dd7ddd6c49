package scan

import (
	"math/bits"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// pattern is a test by Like or ILike of one column's texts.
type pattern struct {
	pieces []string // between its % signs
	// folds is for ILike of texts that lower case would change, and blanks says that it has a _.
	folds, blanks, not bool

	texts []string
	// verdicts has 0 for a code that has yet to be tried, and otherwise 1 if it fails or 2 if it passes.
	verdicts []uint8
	// tried counts those that rows have asked for. All before swept have a verdict.
	tried, swept int
}

func (t *Test) patternOf(c *Column) *pattern {
	p := &pattern{folds: t.Op == ILike, blanks: strings.Contains(t.Texts[0], "_"), not: t.Not, texts: c.texts}
	p.pieces = strings.Split(p.fold(t.Texts[0]), "%")
	p.folds = p.folds && !c.isLower
	return p
}

func (p *pattern) fold(text string) string {
	if p.folds {
		return strings.ToLower(text)
	}
	return text
}

// fewTexts are tried at once, so that bounds can pass over blocks. Of more, only those are tried that some chosen row has.
const fewTexts = 256

// ranges returns the codes of the texts that match, if those are quick to find.
func (p *pattern) ranges() (codes []Range, quick bool) {
	first, end := 0, len(p.texts)
	if start, _, _ := strings.Cut(p.pieces[0], "_"); !p.folds {
		first, _ = slices.BinarySearch(p.texts, start)
		end = first + sort.Search(end-first, func(i int) bool { return !strings.HasPrefix(p.texts[first+i], start) })
		if !p.blanks && len(p.pieces) == 2 && p.pieces[1] == "" {
			return []Range{{uint64(first) + 1, uint64(end)}}, true
		}
	}
	for at := first; at < end && end-first <= fewTexts; at++ {
		if p.matches(p.texts[at]) {
			codes = append(codes, Range{uint64(at) + 1, uint64(at) + 1})
		}
	}
	return codes, end-first <= fewTexts
}

// match returns those of some rows of a block that pass.
func (p *pattern) match(c *Column, block int, rows *mask) mask {
	if p.verdicts == nil {
		p.verdicts = make([]uint8, len(p.texts)+1)
	}
	if p.tried >= max(textsInCache, len(p.texts)/16) {
		for end := min(p.swept+sweptAtOnce, len(p.verdicts)); p.swept < end; p.swept++ {
			p.try(uint64(p.swept))
		}
	}
	passed, unknown := c.codes.lookUp(block, rows, p.verdicts)
	for word, set := range &unknown {
		for ; set != 0; set &= set - 1 {
			bit := bits.TrailingZeros64(set)
			passed[word] |= p.passes(c.codes.at(block*blockRows+word*64+bit)) << bit
		}
	}
	return passed
}

// passes returns 1 or 0.
func (p *pattern) passes(code uint64) uint64 {
	if p.verdicts[code] == 0 {
		p.try(code)
		p.tried++
	}
	return uint64(p.verdicts[code] - 1)
}

// Past textsInCache, each text that is tried out of order waits for memory. Once a sixteenth have been, the rest are tried in order.
// Each block takes sweptAtOnce of those, so that the scan can be stopped between any two.
const textsInCache, sweptAtOnce = 1 << 15, 16 * blockRows

// A scan cannot be killed as DuckDB's workers can. So these bound a plan's patterns, and with them the work of one block.
const mostPatterns, mostPatternBytes = 16, 1024

// patterns returns those of all of a plan's tests.
func (p *Plan) patterns() []string {
	found := p.Where.appendPatterns(nil)
	for _, m := range p.Measures {
		if m.Filter != nil {
			found = m.Filter.appendPatterns(found)
		}
	}
	return found
}

func (t *Test) appendPatterns(found []string) []string {
	if t.Op == Like || t.Op == ILike {
		return append(found, t.Texts...)
	}
	for i := range t.Tests {
		found = t.Tests[i].appendPatterns(found)
	}
	return found
}

func (p *pattern) try(code uint64) {
	if p.verdicts[code] = 1; code != null && p.matches(p.texts[code-1]) != p.not {
		p.verdicts[code] = 2
	}
}

func (p *pattern) matches(text string) bool {
	if len(p.pieces) == 3 && p.pieces[0] == "" && p.pieces[2] == "" && !p.blanks { // That is a search box.
		return strings.Contains(p.fold(text), p.pieces[1])
	}
	rest, ok := p.cutStart(p.fold(text), p.pieces[0])
	last := len(p.pieces) - 1
	if !ok || last == 0 {
		return ok && rest == ""
	}
	for i := 1; i < last && ok; i++ {
		rest, ok = p.cutAfter(rest, p.pieces[i])
	}
	if !ok || !p.blanks {
		return ok && strings.HasSuffix(rest, p.pieces[last])
	}
	start := len(rest)
	for range p.pieces[last] {
		_, size := utf8.DecodeLastRuneInString(rest[:start])
		start -= size
	}
	_, ok = p.cutStart(rest[start:], p.pieces[last])
	return ok
}

// cutStart is strings.CutPrefix, where a _ is any one character.
func (p *pattern) cutStart(text, piece string) (rest string, ok bool) {
	if !p.blanks {
		return strings.CutPrefix(text, piece)
	}
	for _, want := range piece {
		have, size := utf8.DecodeRuneInString(text)
		if size == 0 || want != '_' && want != have {
			return "", false
		}
		text = text[size:]
	}
	return text, true
}

// cutAfter returns what follows a piece's first place in a text.
func (p *pattern) cutAfter(text, piece string) (rest string, ok bool) {
	if !p.blanks || piece == "" {
		_, rest, ok = strings.Cut(text, piece)
		return rest, ok
	}
	for at := range text {
		if rest, ok = p.cutStart(text[at:], piece); ok {
			break
		}
	}
	return rest, ok
}
