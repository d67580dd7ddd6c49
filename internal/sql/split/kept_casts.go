package split

// To list a statement's casts takes ten calls to DuckDB, and each statement with a fraction or an untyped value needs that.
// A literal that a WHERE only compares decides a cast by its form, and not by its value. So this file keeps casts by those forms.

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// mostCompared stays below the length from which [thinned] leaves literals out.
const mostCompared = 32

// keptCasts are those of a statement whose compared literals had these texts.
type keptCasts struct {
	casts []Cast
	texts []string
}

// castsOnce calls find, unless it has done so for a statement that differs only in the values that it compares.
func (p *planner) castsOnce(written syntax.Node, find func(syntax.Node) ([]Cast, error)) ([]Cast, error) {
	plans := p.statement.Plans
	if p.err != nil {
		return nil, p.err
	}
	if plans == nil || syntax.Size(written) > mostTreeBytes || p.mayReadTimes(written) {
		return find(written)
	}
	forms, texts := withForms(written)
	if len(texts) > mostCompared {
		return find(written)
	}
	key := sha256.Sum256(fmt.Append(nil, "casts ", forms.Key(), p.statement.reading()))
	if known, ok := plans.descriptions.Get(key); ok && known.tables.again(p.statement.Find) != nil {
		return known.result.(keptCasts).with(texts), nil
	}
	casts, err := find(written)
	if kept := (keptCasts{slices.Clone(casts), texts}); err == nil && !p.personal && kept.canTrace(forms) {
		plans.descriptions.Add(key, description{tables: p.found, result: kept})
	}
	return casts, err
}

// withForms returns a query with the form of each compared literal in its place, and the texts that they had.
func withForms(query syntax.Node) (_ syntax.Node, texts []string) {
	var mask func(operand syntax.Node) syntax.Node
	mask = func(operand syntax.Node) syntax.Node {
		switch literal := operand.Child("literal"); {
		case operand.Class() == "CAST":
			return operand.With(syntax.Node{"child": mask(operand.Child("child"))})
		case sqlOf(operand) != "":
			texts = append(texts, literal.Text("text"))
			return operand.With(syntax.Node{"literal": literal.Text("kind") + " " + formOf(literal.Text("text"))})
		}
		return operand
	}
	var inCondition func(n syntax.Node) syntax.Node
	inCondition = func(n syntax.Node) syntax.Node {
		switch {
		case n.Class() == "COMPARISON", n.Class() == "BETWEEN", n.Type() == "COMPARE_IN":
			return n.Map(mask)
		case n.Class() == "CONJUNCTION", n.Type() == "OPERATOR_NOT":
			return n.Map(inCondition)
		}
		return n
	}
	var inQuery func(n syntax.Node) syntax.Node
	inQuery = func(n syntax.Node) syntax.Node {
		if n.Class() != "" { // A subquery's text can name a column.
			return n
		}
		if where := n.Child("where_clause"); where != nil {
			n = n.With(syntax.Node{"where_clause": inCondition(where)})
		}
		return n.Map(inQuery)
	}
	query = inQuery(query)
	return query, texts
}

var (
	plainTime = regexp.MustCompile(`^\d{4}-\d\d-\d\d([ T]\d\d:\d\d:\d\d(\.\d{1,6})?(Z|[+-]\d\d(:\d\d)?)?)?$`)
	plainWord = regexp.MustCompile(`^[\pL/][\pL\d/._ -]*$`)
)

// formOf is equal for texts that take the same types. A number's form has all that decides its width, and whether a cast rounds it.
// A text that is not plain is its own form.
func formOf(text string) string {
	switch whole, fraction, _ := strings.Cut(text, "."); {
	case plainNumber.MatchString(text):
		digits := whole + fraction
		value, _ := new(big.Int).SetString(whole, 10) // The pattern has checked it.
		// The last two give the narrowest integer that holds it, with a sign and without.
		return fmt.Sprint("number ", len(whole), len(fraction), len(strings.TrimLeft(digits, "0")), len(strings.TrimRight(digits, "0")), (value.BitLen()+8)/8, value.BitLen()%8 == 0)
	case plainTime.MatchString(text):
		return "time"
	case plainWord.MatchString(text):
		return "word"
	}
	return "=" + text
}

// canTrace reports whether each cast's text is surely either one compared literal's, or that of a literal which stays.
func (k keptCasts) canTrace(forms syntax.Node) bool {
	return len(fmt.Sprint(k)) <= mostDescribedBytes && !slices.ContainsFunc(k.casts, func(c Cast) bool {
		sources := 0
		for _, text := range k.texts {
			if text == c.Text {
				sources++
			}
		}
		if syntax.Has(forms, func(n syntax.Node) bool { return n.Child("literal").Text("text") == c.Text }) {
			sources++
		}
		return c.Text != "" && sources != 1
	})
}

// with returns the casts of a statement that compares other texts.
func (k keptCasts) with(texts []string) []Cast {
	casts := slices.Clone(k.casts)
	for i, c := range casts {
		if at := slices.Index(k.texts, c.Text); at >= 0 && c.Text != "" {
			casts[i].Text = texts[at]
		}
	}
	return casts
}
