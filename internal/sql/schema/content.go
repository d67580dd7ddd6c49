package schema

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// ETagPrefix begins the [Content.Bytes] of an object in S3.
const ETagPrefix = "etag:"

// Content is a segment's content: which bytes it has, and what its bounds are bounds of.
// Other content is loaded afresh, so no bound gains another meaning without being checked again.
//
//	9f86d081…?time=ts&unit=us
type Content struct {
	// Bytes is the file's SHA-256 in hex, or ETagPrefix and its ETag.
	Bytes string
	// Time and Unit are as in [Table]. A segment with a range needs them.
	Time string
	Unit Unit
	// Key is as in [Table], and Scheme is FUNCTION/COUNT. A segment with a partition needs them.
	Key, Scheme string
}

func (c *Content) fields() map[string]*string {
	return map[string]*string{"time": &c.Time, "unit": (*string)(&c.Unit), "key": &c.Key, "scheme": &c.Scheme}
}

func (c Content) String() string {
	query := url.Values{}
	for name, value := range c.fields() {
		if *value != "" {
			query.Set(name, *value)
		}
	}
	if len(query) == 0 {
		return c.Bytes
	}
	return c.Bytes + "?" + query.Encode()
}

// Suits reports whether those bounds that a segment has are of a table's time and key.
func (c Content) Suits(t *Table, hasRange, hasPartition bool) bool {
	sameTime := t.Time == "" || duck.Fold(t.Time) == duck.Fold(c.Time) && t.Unit == c.Unit
	sameKey := t.Key == "" || duck.Fold(t.Key) == duck.Fold(c.Key)
	return (sameTime || !hasRange) && (sameKey || !hasPartition)
}

// ParseContent reads what [Content.String] wrote.
func ParseContent(text string) (c Content, _ error) {
	c.Bytes, text, _ = strings.Cut(text, "?")
	query, err := url.ParseQuery(text)
	if err != nil {
		return c, fmt.Errorf("its content: %w", err)
	}
	fields := c.fields()
	for name, values := range query {
		if fields[name] == nil || len(values) > 1 {
			return c, fmt.Errorf("its content has %q, and may have time, unit, key and scheme, once each", name)
		}
		*fields[name] = values[0]
	}
	return c, nil
}
