package sidecar

import (
	"fmt"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/query/columns"
)

var errNoMetadata = fmt.Errorf(`an Arrow reply needs %q in its schema's metadata, such as {"result":null,"missing":[]}`, columns.Key)

// readArrow reads a reply that is an Arrow stream, whose metadata has the usual reply with a null
// result. That is required, or an engine that misspelled its key would seem to lack nothing.
func readArrow(stream []byte, r *dataserver.Request) (answer, error) {
	reply, err := columns.Metadata(stream, columns.Key)
	if err != nil {
		return answer{}, err
	}
	if reply == nil {
		return answer{}, errNoMetadata
	}
	result, err := readResult(reply, r)
	if err == nil && string(result.Body) != "null" {
		err = errNoMetadata
	}
	result.Body = stream
	return result, err
}
