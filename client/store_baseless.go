package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// This file lets a writer use members of the previous release, through one rolling upgrade.
// They take no base, but read one from the request id as the last fence that the writer knows of.

// lacksBases reports whether such a member has refused a change, or a drain, for its new fields.
func lacksBases(err error) bool {
	reply, answered := errors.AsType[*Error](err)
	return answered && (strings.Contains(reply.Message, `unknown field "base"`) || strings.Contains(reply.Message, `unknown field "id"`))
}

// askForFence gives a request with no base the guard that the previous release had. The store's upgrade check
// goes by the label, to tell a writer that has a base from one that has none.
func (d *delivery) askForFence(req *http.Request, label string) {
	req.Header.Set("X-Request-Id", fmt.Sprintf("%s-%.10x;after=%d;attempt=1", label, sha256.Sum256([]byte(d.id)), d.baseOrZero()))
}

// postBaseless is [delivery.post] in the form that such a member reads.
func (d *delivery) postBaseless(ctx context.Context, url string) (*http.Response, error) {
	body := d.body(nil)
	if drain, is := body.(Drain); is {
		drain.ID = ""
		body = drain
	}
	req, err := newRequest(ctx, http.MethodPost, url, d.path, body)
	if err != nil {
		return nil, err
	}
	d.askForFence(req, "base")
	return do(d.store.client(), req)
}
