package postgres

// This file reads an array as PostgreSQL reads a client's. pgtype reads only what a server writes:
// it keeps the spaces in {a, b}, and knows neither `null` nor a backslash outside quotes.

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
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
