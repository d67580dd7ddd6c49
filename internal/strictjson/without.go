package strictjson

import (
	"slices"

	"github.com/go-faster/jx"
)

// Without returns an object less one of its fields, or anything else as it is.
func Without(object []byte, fields ...string) []byte {
	var w jx.Writer
	w.ObjStart()
	// A map would hide a field that is given twice.
	err := jx.DecodeBytes(object).Obj(func(d *jx.Decoder, key string) error {
		raw, err := d.Raw()
		if !slices.Contains(fields, key) {
			if len(w.Buf) > 1 {
				w.Comma()
			}
			w.FieldStart(key)
			w.Raw(raw)
		}
		return err
	})
	if err != nil {
		return object
	}
	return append(w.Buf, '}')
}
