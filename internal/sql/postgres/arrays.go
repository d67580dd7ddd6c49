package postgres

// This file reads an array as PostgreSQL reads a client's. pgtype reads only what a server writes:
// it keeps the spaces in {a, b}, and knows neither `null` nor a backslash outside quotes.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/catalog"
)

// mostItems is about what syntax.MaxSize allows.
const mostItems = 100_000

var (
	arrayForm = regexp.MustCompile(`(?s)^[[:space:]]*(?:\[[+-]?\d+(?::[+-]?\d+)?\][[:space:]]*=[[:space:]]*)?\{[[:space:]]*`)
	arrayItem = regexp.MustCompile(`(?s)^[[:space:]]*(?:"((?:[^"\\]|\\.)*)"|((?:[[:space:]]*(?:[^[:space:]"{},\\]|\\.))+))[[:space:]]*([,}])`)
	escaped   = regexp.MustCompile(`(?s)\\(.)`)

	errNotArray = errors.New(`an array must have one dimension, and be written as in {a,"b c",NULL}`)
)

// itemsOf gives nil for each NULL.
func itemsOf(text string) (items []*string, _ error) {
	start := arrayForm.FindString(text)
	if start == "" {
		return nil, errNotArray
	}
	text, ended := strings.CutPrefix(text[len(start):], "}")
	for !ended {
		match := arrayItem.FindStringSubmatch(text)
		switch {
		case match == nil:
			return nil, errNotArray
		case len(items) == mostItems:
			return nil, fmt.Errorf("an array may have %d items", mostItems)
		case strings.EqualFold(match[2], "null"):
			items = append(items, nil)
		default:
			items = append(items, new(escaped.ReplaceAllString(match[1]+match[2], "$1")))
		}
		text, ended = text[len(match[0]):], match[3] == "}"
	}
	if strings.TrimSpace(text) != "" {
		return nil, errNotArray
	}
	return items, nil
}

// mayBeArray counts those that are too long or too deep to be taken.
func mayBeArray(text string) bool {
	_, err := itemsOf(text)
	return !errors.Is(err, errNotArray) || strings.HasPrefix(text, "{{") && strings.HasSuffix(text, "}}")
}

var lowerBound = regexp.MustCompile(`^[[:space:]]*\[([+-]?\d+):[+-]?\d+\][[:space:]]*=[[:space:]]*\{`)

// isShifted reports whether a value is an array whose first index is not 1. A list has no other, so it would lose that.
func isShifted(t *catalog.Type, format int16, value []byte) bool {
	const boundAt = 16 // It follows the dimensions, the flags, the type and the length.
	switch {
	case t != nil && t.Item == nil:
		return false
	case format == asBinary:
		return len(value) > boundAt+4 && binary.BigEndian.Uint32(value[boundAt:]) != 1
	}
	match := lowerBound.FindSubmatch(value)
	return match != nil && string(match[1]) != "1"
}

// takesOnlyItems reports whether each use of a parameter is one in which an array's indexes cannot show.
func takesOnlyItems(sql string, number int) bool {
	uses := func(before string) int {
		return len(regexp.MustCompile(fmt.Sprintf(`(?i)%s\$%d\b`, before, number)).FindAllStringIndex(sql, -1))
	}
	return uses("") == uses(`\b(any|some|all|unnest)[\s(]+(cast[\s(]+)?`)
}
