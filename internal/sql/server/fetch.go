package server

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// fetch copies the rows at a segment's uri to own, if the uri has the bytes which its content names.
func (e *engine) fetch(ctx context.Context, r *replica, own string) error {
	content, err := schema.ParseContent(r.Content)
	if err != nil {
		return err
	}
	if r.isOfLake() {
		return e.fetchFromLake(ctx, r, content.Bytes, own)
	}
	file, err := source.Open(ctx, r.URI)
	if err != nil {
		return err
	}
	defer file.Bytes.Close()
	fetched, err := os.OpenFile(e.scratchPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(fetched.Name())
	r.Fetched, err = source.SHA256(io.TeeReader(file.Bytes, io.MultiWriter(fetched, advancing{ctx})))
	if err := errors.Join(err, fetched.Close()); err != nil {
		return err
	}
	if content.Bytes != r.Fetched && !isObject(content.Bytes, file.ETag, fetched.Name()) {
		return errors.New("its SHA-256, or its ETag and footer, are not the segment's content, so it may have been overwritten")
	}
	if err := parquetfile.CheckPages(ctx, fetched.Name()); err != nil {
		return err
	}
	return e.rewrite(ctx, r, fetched.Name(), fromPaths(fetched.Name()), own)
}

// advancing tells the holder of each write that a load is not hung.
type advancing struct{ load context.Context }

func (a advancing) Write(b []byte) (int, error) {
	client.LoadAdvanced(a.load)
	return len(b), nil
}

// Digest implements client.Digester. An ETag is only S3's word that two replicas have the same bytes.
func (e *engine) Digest(id uint64) string {
	if r := e.replica(id); r != nil {
		return r.Fetched
	}
	return ""
}
