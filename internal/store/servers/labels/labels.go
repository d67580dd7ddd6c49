// Package labels tells the labels that a server gives itself from those that a writer set.
//
// The server's own are marked in its record, by a second label, so that any sequencer
// can tell them apart, also while the server is away.
package labels

import (
	"maps"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// mark, before a key, names the label that says the server gave that one.
const mark = "given:"

// Given reports whether a server gave itself this label.
func Given(labels placement.Attrs, key string) bool { return labels[mark+key] != "" }

// Giving returns a server's labels once it gives these. Those that it gave before go.
// A writer's stay, unless the server gives the same key.
func Giving(was placement.Attrs, given map[string]string) placement.Attrs {
	is := placement.Attrs{}
	maps.Copy(is, was)
	maps.DeleteFunc(is, func(key, _ string) bool { return strings.HasPrefix(key, mark) || Given(was, key) })
	for key, value := range given {
		is[key], is[mark+key] = value, "true"
	}
	return is
}
