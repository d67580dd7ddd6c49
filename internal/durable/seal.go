package durable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

const sealField = `,"checksum":"`

// Seal returns v, a struct with at least one field, as a JSON object that ends with
// a checksum of the rest. A reader that knows nothing of that field can still read it.
func Seal(v any) ([]byte, error) {
	text, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	return seal(text[:len(text)-1]), nil
}

func seal(fields []byte) []byte {
	return fmt.Appendf(nil, `%s%s%016x"}`, fields, sealField, xxh3.Hash(fields))
}

// Unseal reads what [Seal] returned into v, or an object with no checksum, as earlier releases wrote.
func Unseal(text []byte, v any) (sealed bool, err error) {
	text = bytes.TrimSpace(text)
	if at := bytes.LastIndex(text, []byte(sealField)); at >= 0 {
		if !bytes.Equal(text, seal(text[:at])) {
			return true, errors.New("its checksum is wrong")
		}
		return true, json.Unmarshal(text, v)
	}
	if err := json.Unmarshal(text, v); err != nil {
		return false, err
	}
	// A checksum whose name is damaged must not pass for none.
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	return false, strict.Decode(v)
}
