package ops

import (
	"errors"

	"github.com/go-faster/jx"
)

// MaxWeight is the most that a change may weigh. A member needs about 1 KiB for each unit.
const MaxWeight = 750_000

// The weights, in quarters of a unit.
const (
	nameWeight   = 1
	objectWeight = 4
	tableWeight  = 12
)

// Weigh says how much a member would make of a change's body, without making any of it.
// An op or a segment counts 1, a name in a list 1/4, and each table that is named 3. It stops
// once past [MaxWeight], and at broken JSON, which is for [Parse] to refuse.
func Weigh(body []byte) int64 {
	s := scales{tables: map[string]bool{}}
	_ = s.add(jx.DecodeBytes(body))
	return (s.quarters + objectWeight - 1) / objectWeight
}

var errOverweight = errors.New("over the limit")

type scales struct {
	quarters int64
	tables   map[string]bool
}

func (s *scales) add(d *jx.Decoder) error {
	switch d.Next() {
	case jx.Object:
		return d.ObjBytes(s.addField)
	case jx.Array:
		return d.Arr(s.addItem)
	default:
		return d.Skip()
	}
}

func (s *scales) addItem(d *jx.Decoder) error {
	if d.Next() == jx.Object {
		s.quarters += objectWeight
	} else {
		s.quarters += nameWeight
	}
	if s.quarters > MaxWeight*objectWeight {
		return errOverweight
	}
	return s.add(d)
}

func (s *scales) addField(d *jx.Decoder, key []byte) error {
	if string(key) != "table" || d.Next() != jx.String {
		return s.add(d)
	}
	name, err := d.StrBytes()
	if err == nil && !s.tables[string(name)] {
		s.tables[string(name)] = true
		s.quarters += tableWeight
	}
	return err
}
