package changelog

import (
	"context"
	"encoding/json"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	importsPrefix = "import/"
	// maxOpenImports bounds the records of imports that are never run again. The oldest go first.
	// Those that are [OpenImport.Refused] are counted apart, so that no run of bad files displaces an import that began.
	maxOpenImports = 1000
)

// OpenImport is an import whose caller has yet to hear that it is done.
type OpenImport struct {
	// Job is the name of its first run, and Run is unique to its latest.
	Job string `json:"job"`
	Run string `json:"run"`
	// Forced says that its latest run had force, and was not told of a writer that it would undo.
	Forced bool `json:"forced"`
	// Refused says that no run has passed the check of its file.
	Refused bool `json:"refused,omitempty"`
}

// OpenImport returns what [Log.SaveImport] was last given for a file, or the zero value.
func (l *Log) OpenImport(ctx context.Context, file string) (OpenImport, error) {
	results, err := l.read(ctx, l.get(importsPrefix+file))
	if err != nil || len(results[0].Kvs) == 0 {
		return OpenImport{}, err
	}
	return decode[OpenImport](results[0])
}

// SaveImport replaces a file's record.
func (l *Log) SaveImport(ctx context.Context, file string, open OpenImport) error {
	key := l.prefix + importsPrefix + file
	results, err := l.read(ctx, clientv3.OpGet(l.prefix+importsPrefix, clientv3.WithPrefix(),
		clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend)))
	if err != nil {
		return err
	}
	var alike []string
	for _, kv := range results[0].Kvs {
		var other OpenImport
		_ = json.Unmarshal(kv.Value, &other) // A damaged record must not stop other files' imports.
		if other.Refused == open.Refused && string(kv.Key) != key {
			alike = append(alike, string(kv.Key))
		}
	}
	ops := []clientv3.Op{clientv3.OpPut(key, encode(open))}
	if len(alike) >= maxOpenImports {
		ops = append(ops, clientv3.OpDelete(alike[0]))
	}
	return l.commit(ctx, nil, ops...)
}

// CloseImport deletes a file's record, unless another run has taken it over.
func (l *Log) CloseImport(ctx context.Context, file, run string) error {
	open, err := l.OpenImport(ctx, file)
	if err != nil || open.Run != run {
		return err
	}
	return l.commit(ctx, when(l.holds(importsPrefix+file, open)), clientv3.OpDelete(l.prefix+importsPrefix+file))
}
