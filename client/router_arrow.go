package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/tidemark/tidemark/internal/query/columns"
)

// QueryArrow is [Router.Query] for a query with a Merge. The merged rows come as a
// stream in Arrow's IPC format, which any Arrow library reads, and the Answer has no Result.
func (r *Router) QueryArrow(ctx context.Context, q Query) (answer Answer, stream []byte, err error) {
	body, err := RouteQuery{Query: q}.body(false)
	if err != nil {
		return Answer{}, nil, err
	}
	body = append(body[:len(body)-1], `,"format":"arrow"}`...)
	reply, err := send(ctx, r.client(), http.MethodPost, r.URL, "/v1/query", body)
	if err != nil {
		return refusalIn(err), nil, err
	}
	defer reply.Body.Close()

	const mostBelieved = 512 << 20
	var all bytes.Buffer
	all.Grow(int(min(reply.ContentLength, mostBelieved)) + bytes.MinRead)
	if _, err := all.ReadFrom(reply.Body); err != nil {
		return Answer{}, nil, err
	}
	verdict, err := columns.Metadata(all.Bytes(), columns.Key)
	if err == nil {
		err = json.Unmarshal(verdict, &answer)
	}
	if err != nil {
		return Answer{}, nil, fmt.Errorf("the answer has no verdict: %w", err)
	}
	return answer, all.Bytes(), nil
}
