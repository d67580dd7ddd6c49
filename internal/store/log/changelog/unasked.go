package changelog

import "context"

// unaskedKey holds an [Unasked]. It is in no backup, since each restore starts it afresh.
const unaskedKey = "unasked"

// Unasked is the servers that have yet to say, since a restore, which sources they know.
type Unasked struct {
	Epoch   uint64   `json:"epoch"`
	Servers []string `json:"servers"`
}

// SaveUnasked replaces the record.
func (l *Log) SaveUnasked(ctx context.Context, u Unasked) error {
	return l.commit(ctx, nil, l.put(unaskedKey, u))
}

// Unasked returns what [Log.SaveUnasked] was last given, or the zero value.
func (l *Log) Unasked(ctx context.Context) (Unasked, error) {
	results, err := l.read(ctx, l.get(unaskedKey))
	if err != nil || len(results[0].Kvs) == 0 {
		return Unasked{}, err
	}
	return decode[Unasked](results[0])
}
