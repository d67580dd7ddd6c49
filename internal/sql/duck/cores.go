package duck

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
)

// Cores returns a [Config.Cores] for an operator's limit on threads, or for none if that is 0.
func Cores(threads int) int { return min(cmp.Or(threads, runtime.GOMAXPROCS(0)), runtime.NumCPU()) }

// OnAllCores lets the statements that do runs use Config.Cores threads. DuckDB then splits their groups and joins by hash,
// within Config.Memory. The order in which floats are added then differs from run to run.
func (conn *Conn) OnAllCores(ctx context.Context, do func() error) error {
	if conn.cores <= 1 {
		return do()
	}
	err := conn.Exec(ctx, fmt.Sprint("SET threads = ", conn.cores))
	if err == nil {
		err = do()
	}
	// The worker outlives the connection, so this must run even after a cancellation.
	return cmp.Or(err, conn.Exec(context.WithoutCancel(ctx), "SET threads = 1"))
}
