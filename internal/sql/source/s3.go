package source

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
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
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	return minio.New(endpoint.Host, &minio.Options{Secure: secure, Region: region, Creds: creds, Transport: wary{transport}})
}

// prefix has a key that is empty or ends in a slash.
type prefix struct{ bucket, key string }

func (p prefix) URI(name string) string  { return s3Scheme + p.bucket + "/" + p.key + name }
func (p prefix) Sub(name string) Folder  { return prefix{p.bucket, p.key + name + "/"} }
func (prefix) Identity() (string, error) { return "", nil }

func (p prefix) Parents() (parents []Folder) {
	for p.key != "" {
		p.key, _ = path.Split(strings.TrimSuffix(p.key, "/"))
		parents = append(parents, p)
	}
	return parents
}

func (p prefix) Children(ctx context.Context) ([]Entry, error) { return p.list(ctx, "", false) }
func (p prefix) Walk(ctx context.Context) ([]Entry, error)     { return p.list(ctx, "", true) }

// stat lists, since a header has a coarser date.
func (p prefix) stat(ctx context.Context, name string) (Entry, error) {
	entries, err := p.list(ctx, name, false)
	if i := slices.IndexFunc(entries, func(e Entry) bool { return e.Name == name && !e.Folder }); i >= 0 {
		return entries[i], nil
	}
	return Entry{}, cmp.Or(err, fs.ErrNotExist)
}

// list returns the names that begin with start.
func (p prefix) list(ctx context.Context, start string, recursive bool) (entries []Entry, _ error) {
	client, err := s3()
	if err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for object := range client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key + start, Recursive: recursive}) {
		if object.Err != nil {
			return nil, fmt.Errorf("listing %s: %w", p.URI(""), denied(object.Err))
		}
		below, asked := strings.CutPrefix(object.Key, p.key)
		name, folder := strings.CutSuffix(below, "/")
		if !asked || seen[below] && !folder { // A folder may be both an object and a prefix.
			return nil, fmt.Errorf("listing %s: a page is not the one that was asked for, since it has %q", p.URI(""), object.Key)
		}
		if below != "" && !seen[below] {
			entries = append(entries, entryOf(name, folder, &object))
		}
		seen[below] = true
	}
	// The library ends a listing that was cancelled just as it does a whole one.
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return entries, nil
}

// denied marks a refusal for lack of rights.
func denied(err error) error {
	if minio.ToErrorResponse(err).Code == minio.AccessDenied {
		return fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return err
}

func entryOf(name string, folder bool, object *minio.ObjectInfo) Entry {
	if folder {
		return Entry{Name: name, Folder: true}
	}
	return Entry{Name: name, Size: object.Size, Written: object.LastModified, Stamp: fmt.Sprint(objectStamp(object), " ", object.LastModified.UnixMilli())}
}

// objectStamp lacks the time, which a listing gives more exactly than a header does.
func objectStamp(object *minio.ObjectInfo) string { return fmt.Sprint(object.ETag, " ", object.Size) }

// openObject makes every read fail once the object has another ETag.
func openObject(ctx context.Context, bucket, key string) (File, error) {
	client, err := s3()
	if err != nil {
		return File{}, err
	}
	info, err := client.StatObject(ctx, bucket, key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return File{}, fs.ErrNotExist
	} else if err != nil {
		return File{}, denied(err)
	}
	var same minio.GetObjectOptions
	_ = same.SetMatchETag(info.ETag) // It fails only if the server gives none. Such an object is named by its checksum.
	object, err := client.GetObject(ctx, bucket, key, same)
	return File{Bytes: objectBytes{object}, Size: info.Size, ETag: info.ETag, stamp: objectStamp(&info), written: info.LastModified}, err
}

// objectBytes fails with [ErrChanged] where that is the cause.
type objectBytes struct{ *minio.Object }

func (o objectBytes) Read(b []byte) (int, error)             { return changed(o.Object.Read(b)) }
func (o objectBytes) ReadAt(b []byte, at int64) (int, error) { return changed(o.Object.ReadAt(b, at)) }

func changed(n int, err error) (int, error) {
	if code := minio.ToErrorResponse(err).Code; code == minio.PreconditionFailed || code == minio.NoSuchKey {
		return n, fmt.Errorf("%w: %w", ErrChanged, err)
	}
	return n, err
}
