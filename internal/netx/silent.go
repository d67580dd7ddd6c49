package netx

import (
	"context"
	"errors"
	"net"
)

// Silent reports whether a call failed for want of anybody to answer it: nothing took the connection, or time ran out.
// Only then may the node be taken for gone. Any other failure, such as a TLS alert or a hang-up, came from something that is up.
func Silent(err error) bool {
	op, _ := errors.AsType[*net.OpError](err)
	late, _ := errors.AsType[net.Error](err)
	return op != nil && op.Op == "dial" || late != nil && late.Timeout() || errors.Is(err, context.DeadlineExceeded)
}
