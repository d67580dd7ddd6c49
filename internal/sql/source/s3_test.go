package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// mockBucket returns s3://lake/v1.
func mockBucket(t *testing.T, handle http.HandlerFunc) Folder {
	mock := httptest.NewServer(handle)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": mock.URL, "AWS_REGION": "eu-west-1", "AWS_ACCESS_KEY_ID": "made", "AWS_SECRET_ACCESS_KEY": "up"} {
		t.Setenv(name, value)
	}
	shared := s3
	s3 = newS3
	t.Cleanup(func() {
		s3 = shared
		mock.Close()
	})
	return testkit.Must(At("s3://lake/v1"))
}

func page(next string, keys ...string) string {
	var objects strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&objects, `<Contents><Key>%s</Key><Size>9</Size><ETag>"tag"</ETag></Contents>`, key)
	}
	return fmt.Sprintf("<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>", next != "", next, &objects)
}

func TestAListingOfABucketIsTrueOrAnError(t *testing.T) {
	for name, pages := range map[string][]string{
		"a proxy's page":           {"<html><body>Back soon</body></html>"},
		"an error with status 200": {"<Error><Code>InternalError</Code></Error>"},
		"a token that repeats":     {page("1"), page("1"), page("")},
		"a key that repeats":       {page("1", "v1/a"), page("", "v1/a")},
		"another prefix's page":    {page("", "v2/a")},
	} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Int32
			folder := mockBucket(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, pages[asked.Add(1)-1]) })
			if entries, err := folder.Walk(t.Context()); err == nil {
				t.Errorf("got %v", entries)
			}
		})
	}
}

func TestUntidyKeysAreNotHidden(t *testing.T) {
	folder := mockBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, page("", "v1/", "v1//", "v1/./a", "v1/.b"))
	})
	var names []string
	for _, e := range testkit.Must(folder.Walk(t.Context())) {
		if !Hidden(e.Name) {
			names = append(names, e.Name)
		}
	}
	if !slices.Equal(names, []string{"", "./a"}) {
		t.Errorf("got %q", names)
	}
}

func TestAnOverwriteShowsWhetherItComesBeforeAnObjectIsOpenedOrAfter(t *testing.T) {
	folder := mockBucket(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("list-type"):
			fmt.Fprint(w, page("", "v1/tag", "v1/ta"))
		case r.Method == http.MethodHead:
			w.Header().Set("ETag", strings.TrimPrefix(r.URL.Path, "/lake/v1/"))
			w.Header().Set("Content-Length", "9")
			w.Header().Set("Last-Modified", time.Now().Format(http.TimeFormat))
		default:
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	})
	for _, e := range testkit.Must(folder.Walk(t.Context())) {
		file := testkit.Must(Open(t.Context(), folder.URI(e.Name)))
		if file.Is(e) != (e.Name == "tag") {
			t.Errorf("with the ETag %q, Is says %v", file.ETag, file.Is(e))
		}
		if _, err := file.Bytes.ReadAt(make([]byte, 1), 0); !errors.Is(err, ErrChanged) {
			t.Errorf("got %v", err)
		}
		testkit.Check(file.Bytes.Close())
	}
}

func TestAReplyMayBeSlowButNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			testkit.Must(far.Read(make([]byte, 4096)))
			fmt.Fprint(far, "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n")
			for range 3 {
				time.Sleep(longestSilence - time.Second)
				fmt.Fprint(far, "x")
			}
		}()
		client := http.Client{Transport: wary{&http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}}}
		reply, err := client.Get("http://127.0.0.1/lake/a")
		testkit.Check(err)
		defer reply.Body.Close()
		if got, err := io.ReadAll(reply.Body); string(got) != "xxx" || !errors.Is(err, errSilent) {
			t.Errorf("got %q and %v", got, err)
		}
	})
}
