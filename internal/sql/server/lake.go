package server

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/sql/lake"
)

// isOfLake is true of a file of an Iceberg or Delta table. Its uri is a commit that has it, and its folders are not columns.
func (r *replica) isOfLake() bool { return lake.IsContent(r.Content) }

// fetchFromLake gives the copy only the live rows, under the table's names and types. So nothing that reads it need know of the log.
func (e *engine) fetchFromLake(ctx context.Context, r *replica, hash, own string) error {
	file, err := e.findInLake(ctx, r, hash)
	if err != nil {
		return err
	}
	scratch := &lake.Scratch{Dir: e.dir, Progress: advancing{ctx}}
	defer scratch.Close()
	rows, fetched, err := file.Select(ctx, scratch)
	if err != nil {
		return err
	}
	r.Fetched = fetched.SHA256
	return e.rewrite(ctx, r, fetched.Path, rows, own)
}

// storePatience bounds a load's wait for the store. The load is tried again.
const storePatience = 10 * time.Second

// findInLake falls back on the commit that the table equals, since the segment's own may have expired, and the log's newest be refused or uncommitted.
func (e *engine) findInLake(ctx context.Context, r *replica, hash string) (*lake.File, error) {
	file, err := e.lakes.Find(ctx, r.URI, r.Name, hash)
	if err == nil || e.store == nil {
		return file, err
	}
	asking, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	view, unasked := e.store.Cluster(asking)
	for _, table := range view.Tables {
		if commit := table.Settings[lake.SettingCommit]; table.Name == r.Table && commit != "" && commit != r.URI {
			return e.lakes.Find(ctx, commit, r.Name, hash)
		}
	}
	return nil, errors.Join(err, unasked)
}
