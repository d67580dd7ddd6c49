package stub

import (
	"sync"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// results stands in for the data path's idle calls.
var results = sync.Pool{New: func() any { return new(dataserver.Result) }}

// ask does what the data path does for a request without a payload.
func (s *stub) ask(version uint64, ids []uint64, reply *datawire.Reply) {
	s.receipts.record(version, ids)
	result := results.Get().(*dataserver.Result)
	defer results.Put(result)
	*result = dataserver.Result{}
	_ = s.answer(&s.scratch, result, ids, readPayload(nil)) // Only a payload can be rejected.
	reply.Sums, reply.Missing = result.Sums(), append(reply.Missing, result.Missing()...)
}
