package httpx

import (
	"fmt"
	"net/http"
	"net/url"
)

// Parameters returns a request's query parameters, each of which may be given once.
// [url.URL.Query] would leave out a pair that it cannot parse, so that "dry_run=true;"
// would be no dry run.
func Parameters(r *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("the query parameters cannot be read: %w", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return nil, fmt.Errorf("parameter %.100q is given twice", name)
		}
	}
	return query, nil
}
