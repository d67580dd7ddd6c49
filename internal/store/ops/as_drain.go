package ops

import (
	"encoding/json"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
)

// AsDrain returns the change in a body, if it is well formed and its one op is a drain.
// Every change passes here, so of any other it reads no further than the first op's kind.
func AsDrain(body []byte) (change client.Change, is bool) {
	d := jx.GetDecoder()
	defer jx.PutDecoder(d)
	d.ResetBytes(body)
	if !seekField(d, "ops") {
		return change, false
	}
	if found, err := d.Elem(); err != nil || !found || !seekField(d, "op") {
		return change, false
	}
	if kind, err := d.StrBytes(); err != nil || string(kind) != string(client.OpDrain) {
		return change, false
	}
	if parsed, err := Parse(body); err != nil || parsed.Len() != 1 {
		return change, false
	}
	err := json.Unmarshal(body, &change)
	return change, err == nil
}

// seekField enters an object, and stops before the value of one field.
func seekField(d *jx.Decoder, name string) bool {
	fields, err := d.ObjIter()
	for err == nil && fields.Next() {
		if string(fields.Key()) == name {
			return true
		}
		err = d.Skip()
	}
	return false
}
