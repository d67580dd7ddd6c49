package strictjson

import (
	"fmt"

	"github.com/go-faster/jx"
)

// List appends the entries of an array to out, up to a limit.
func List[T any](d *jx.Decoder, out []T, most int, entry func(*jx.Decoder) (T, error)) ([]T, error) {
	if err := Want(d, jx.Array); err != nil {
		return out, err
	}
	entries, err := d.ArrIter()
	if err != nil {
		return out, err
	}
	for entries.Next() {
		if len(out) == most {
			return out, fmt.Errorf("over the limit of %d entries", most)
		}
		value, err := entry(d)
		if err != nil {
			return out, fmt.Errorf("entry %d: %w", len(out), err)
		}
		out = append(out, value)
	}
	return out, entries.Err()
}
