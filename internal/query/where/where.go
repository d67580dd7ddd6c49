// Package where reads a query's conditions on columns.
package where

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// Limits on a query: its conditions, and the values that one of them lists.
const (
	MaxConditions = 32
	MaxValues     = 1024
)

// Parse reads valid JSON such as [{"column":"price","min":5,"max":9},{"column":"city","in":["Oslo"]}].
func Parse(text []byte) ([]bounds.Condition, error) {
	return strictjson.List(jx.DecodeBytes(text), nil, MaxConditions, readCondition)
}

// condition is one as it was written.
type condition struct {
	column   string
	min, max *value
	in       []*value
}

// value is a text, or else a number.
type value struct {
	isText bool
	text   string
	number float64
}

func readCondition(d *jx.Decoder) (none bounds.Condition, _ error) {
	if err := strictjson.Want(d, jx.Object); err != nil {
		return none, err
	}
	fields, err := d.ObjIter()
	if err != nil {
		return none, err
	}
	var c condition
	for given := map[string]bool{}; fields.Next(); {
		field := string(fields.Key())
		if given[field] {
			return none, fmt.Errorf("field %q is given twice", field)
		}
		given[field] = true
		if err := c.readField(d, field); err != nil {
			return none, fmt.Errorf("field %.60q: %w", field, err)
		}
	}
	ranges, err := c.ranges()
	return bounds.Where(c.column, ranges...), err
}

func (c *condition) readField(d *jx.Decoder, field string) (err error) {
	switch field {
	case "column":
		var name []byte
		name, err = strictjson.Text(d)
		c.column = string(name)
	case "min":
		c.min, err = readValue(d)
	case "max":
		c.max, err = readValue(d)
	case "in":
		if c.in, err = strictjson.List(d, nil, MaxValues, readValue); err == nil && len(c.in) == 0 {
			err = errors.New("it lists no value")
		}
	default:
		err = errors.New("a condition has only column, min, max and in")
	}
	return err
}

func readValue(d *jx.Decoder) (*value, error) {
	switch d.Next() {
	case jx.String:
		text, err := strictjson.Text(d)
		return &value{isText: true, text: string(text)}, err
	case jx.Number:
		digits, err := strictjson.Number(d)
		number, _ := strconv.ParseFloat(string(digits), 64) // One that is too large becomes infinite, which keeps its order.
		return &value{number: number}, err
	default:
		return nil, errors.New("must be a number or a string")
	}
}

var errKinds = errors.New("its values must be all numbers or all strings")

func (c *condition) ranges() (ranges []bounds.Range, _ error) {
	switch hasEnd := c.min != nil || c.max != nil; {
	case c.column == "":
		return nil, errors.New("column is required")
	case hasEnd == (c.in != nil):
		return nil, errors.New("give min, max or both; or else in")
	case c.min != nil && c.max != nil && c.min.isText != c.max.isText:
		return nil, errKinds
	case hasEnd && between(c.min, c.max).Kind() == bounds.Unknown:
		return nil, errors.New("min is above max")
	case hasEnd:
		return []bounds.Range{between(c.min, c.max)}, nil
	}
	for _, v := range c.in {
		if v.isText != c.in[0].isText {
			return nil, errKinds
		}
		ranges = append(ranges, between(v, v))
	}
	return ranges, nil
}

// between takes nil for an open side.
func between(least, most *value) bounds.Range {
	if least == nil {
		least = &value{isText: most.isText, number: math.Inf(-1)}
	}
	switch {
	case least.isText && most == nil:
		return bounds.TextsFrom(least.text)
	case least.isText:
		return bounds.Texts(least.text, most.text)
	case most == nil:
		return bounds.Numbers(least.number, math.Inf(1))
	}
	return bounds.Numbers(least.number, most.number)
}
