package ops

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// Source is a hash of the versions that the change's data was built from, as far as it states them.
// Data that no content names may differ whenever they do. It is 0 if the change has no such data.
func (c *Change) Source() uint64 {
	var unnamed bool
	var versions []byte
	for _, o := range c.ops {
		unnamed = unnamed || slices.ContainsFunc(linesOf(o), func(l *Line) bool { return l.Content == "" })
		if o, is := o.(*replaceOp); is && o.unchangedSince != nil {
			versions = binary.AppendUvarint(versions, *o.unchangedSince)
		}
	}
	switch {
	case !unnamed:
		return 0
	case c.Stage != nil: // Its if_version is new at each try.
		return xxh3.HashString(c.Stage.Work)
	case c.IfVersion != nil:
		versions = binary.AppendUvarint(versions, *c.IfVersion)
	case len(versions) == 0:
		return 0
	}
	return xxh3.Hash(versions)
}
