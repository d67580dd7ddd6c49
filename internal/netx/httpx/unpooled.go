package httpx

import "net/http"

// Unpooled returns a transport like t that gives each request the connection which it dialed itself.
// A wrapper takes part by having an Unpooled method. Any other is returned as it is.
//
// Turning down pooled connections one by one might never end: the dial that a request
// leaves behind joins the pool, and overtakes the dial of its retry.
func Unpooled(t http.RoundTripper) http.RoundTripper {
	switch t := t.(type) {
	case nil:
		return Unpooled(http.DefaultTransport)
	case interface{ Unpooled() http.RoundTripper }:
		return t.Unpooled()
	case interface{ Clone() *http.Transport }:
		clone := t.Clone()
		clone.DisableKeepAlives = true
		return clone
	}
	return t
}
