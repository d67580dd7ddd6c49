package source

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// longestSilence is how long a reply's body may bring nothing.
	longestSilence = 30 * time.Second
	// mostPageBytes is several times what 1,000 of the longest keys take.
	mostPageBytes = 32 << 20
)

var errSilent = fmt.Errorf("a reply from S3 stalled for %v", longestSilence)

// unreadHeaders are of no use here, and minio-go fails a whole reply if it cannot parse one. An uploader may have given any text.
var unreadHeaders = []string{"Expires", "X-Amz-Tagging", "X-Amz-Tagging-Count", "X-Amz-Restore"}

// wary makes the checks of a reply that minio-go does not. That would wait for a body for ever,
// take any XML or HTML for a listing of no objects, and ask for one page without end.
type wary struct{ http.RoundTripper }

func (w wary) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	reply, err := w.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	for _, name := range unreadHeaders {
		reply.Header.Del(name)
	}
	reply.Body = timedBody{reply.Body, cancel}
	if query := request.URL.Query(); query.Has("list-type") && reply.StatusCode == http.StatusOK {
		page, err := readPage(reply.Body, query.Get("continuation-token"))
		reply.Body = io.NopCloser(checkedPage{bytes.NewReader(page), err})
	}
	return reply, nil
}

// timedBody counts only the time in which its reader waits.
type timedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b timedBody) Read(into []byte) (int, error) {
	defer time.AfterFunc(longestSilence, func() { b.cancel(errSilent) }).Stop()
	return b.ReadCloser.Read(into)
}

func (b timedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// checkedPage gives its error to the reader. From RoundTrip it would pass for the network's, and be retried.
type checkedPage struct {
	page io.Reader
	err  error
}

func (c checkedPage) Read(into []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	return c.page.Read(into)
}

func readPage(body io.ReadCloser, token string) ([]byte, error) {
	defer body.Close()
	text, err := io.ReadAll(io.LimitReader(body, mostPageBytes))
	if err != nil {
		return nil, err
	}
	var page struct {
		XMLName               xml.Name
		IsTruncated           bool
		NextContinuationToken string
	}
	if err := xml.Unmarshal(text, &page); err != nil || page.XMLName.Local != "ListBucketResult" {
		return nil, fmt.Errorf("the reply is not a whole listing: it begins %.100q", text)
	}
	if page.IsTruncated && page.NextContinuationToken == token {
		return nil, errors.New("a page names itself as the next")
	}
	return text, nil
}
