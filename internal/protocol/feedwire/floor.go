package feedwire

import (
	"bytes"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

const (
	floorMagic = "tidemark floor 2\n"
	// firstFloorMagic opens a floor with a zero hash, which is never lost.
	firstFloorMagic = "tidemark floor 1\n"
)

// Floor is the newest position that a follower has served. Its hash is zero if that is not known.
type Floor struct {
	logentry.Position
	// Lost means that the store has been seen without that position, and not restored since.
	Lost bool
	// Mark is of a version at or just before the floor. It can be checked once the log is trimmed past that.
	Mark logentry.Mark
}

// fields lists what a floor file has after its label.
func (f *Floor) fields(c *codec) {
	c.flag(&f.Lost)
	c.mark(&f.Mark)
}

// EncodeFloor returns the contents of a floor file.
func EncodeFloor(identity string, floor Floor) []byte {
	label := Label{Identity: identity, Position: floor.Position}
	return label.encode(floorMagic, floor.fields)
}

// DecodeFloor reads a floor file of the given store.
func DecodeFloor(data []byte, identity string) (Floor, error) {
	magic := floorMagic
	if bytes.HasPrefix(data, []byte(firstFloorMagic)) {
		magic = firstFloorMagic
	}
	var floor Floor
	label, err := readLabel(bytes.NewReader(data), magic, identity, floor.fields)
	if err != nil {
		return Floor{}, err
	}
	floor.Position = label.Position
	return floor, nil
}

// Lineage is how a member's log stands to a follower's floor. Members of earlier releases give zero.
type Lineage uint64

// Numbers are never reused.
const (
	Continued Lineage = iota + 1 // The log has that position.
	Forked                       // It has another change at that version.
	Restored                     // It is of a later epoch.
	Behind                       // It has yet to reach that version.
	Untold                       // The floor has no hash and is not in doubt, or is trimmed away and its mark shows no fork.
	Unchecked                    // It is trimmed past that version, and the member cannot check the mark yet.
	Unproven                     // It is trimmed past that version, and the mark is too old to show that it had it. Or a floor with no hash stays in doubt.
)
