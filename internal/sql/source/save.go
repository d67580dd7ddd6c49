package source

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/durable"
)

// Save writes a file at a path, or at s3://BUCKET/KEY. It appears whole or not at all, and is durable once this returns nil.
func Save(ctx context.Context, uri string, content io.Reader, size int64) (err error) {
	if rest, ok := strings.CutPrefix(uri, s3Scheme); ok {
		bucket, key, _ := strings.Cut(rest, "/")
		err = saveObject(ctx, bucket, key, content, size)
	} else if err = makeFolder(filepath.Dir(uri)); err == nil {
		err = durable.Replace(uri, 0o644, func(w io.Writer) error { // Servers may run as another user.
			_, err := io.Copy(w, content)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("cannot write %q: %w", uri, err)
	}
	return nil
}

func saveObject(ctx context.Context, bucket, key string, content io.Reader, size int64) error {
	client, err := s3()
	if err == nil {
		_, err = client.PutObject(ctx, bucket, key, content, size, minio.PutObjectOptions{})
	}
	return err
}

// makeFolder is os.MkdirAll for folders that must outlast a power loss.
func makeFolder(path string) error {
	if _, err := os.Stat(path); err == nil || path == filepath.Dir(path) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o755); err != nil { //nolint:gosec // As for its files.
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
