package source

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
)

var s3 = sync.OnceValues(newS3)

// newS3 goes by the variables that AWS's own tools read.
func newS3() (*minio.Client, error) {
	given := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(given)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %q is not a URL such as https://host:9000", given)
	}
	region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	creds, err := credentialsIn(region)
	if err != nil {
		return nil, err
	}
	return minio.New(endpoint.Host, &minio.Options{Secure: endpoint.Scheme == "https", Region: region, Creds: creds})
}

// prefix has a key that is empty or ends in a slash.
type prefix struct{ bucket, key string }

func (p prefix) URI(name string) string { return s3Scheme + p.bucket + "/" + p.key + name }
func (p prefix) Sub(name string) Folder { return prefix{p.bucket, p.key + name + "/"} }
func (prefix) Inode() (string, error)   { return "", nil }

func (p prefix) Children(ctx context.Context) ([]Entry, error) { return p.list(ctx, false) }
func (p prefix) Walk(ctx context.Context) ([]Entry, error)     { return p.list(ctx, true) }

func (p prefix) list(ctx context.Context, recursive bool) (entries []Entry, _ error) {
	client, err := s3()
	if err != nil {
		return nil, err
	}
	for object := range client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key, Recursive: recursive}) {
		if object.Err != nil {
			return nil, fmt.Errorf("listing %s: %w", p.URI(""), object.Err)
		}
		if name, folder := strings.CutSuffix(strings.TrimPrefix(object.Key, p.key), "/"); name != "" {
			entries = append(entries, Entry{Name: name, Folder: folder, Size: object.Size, Stamp: object.ETag})
		}
	}
	// The library ends a listing that was cancelled just as it does a whole one.
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return entries, nil
}

// openObject makes every read fail once the object has been overwritten.
func openObject(ctx context.Context, bucket, key string) (File, error) {
	client, err := s3()
	if err != nil {
		return File{}, err
	}
	info, err := client.StatObject(ctx, bucket, key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return File{}, fs.ErrNotExist
	} else if err != nil {
		return File{}, err
	}
	var same minio.GetObjectOptions
	if err := same.SetMatchETag(info.ETag); err != nil {
		return File{}, err
	}
	object, err := client.GetObject(ctx, bucket, key, same)
	return File{Bytes: object, Size: info.Size, ETag: info.ETag}, err
}
