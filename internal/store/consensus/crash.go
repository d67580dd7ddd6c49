package consensus

import (
	"errors"
	"fmt"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// surviving calls run, and returns an error where etcd would end the process, as it does over a damaged database.
//
// etcd does that through its logger, in any goroutine and with locks held. So it is left
// as it stands, and never closed. That suits only a command, and a copy of the data.
func surviving(lg *zap.Logger, run func(*zap.Logger) error) error {
	outcome := make(firstError, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				outcome.offer(judge(fmt.Errorf("etcd cannot load it: %v", cause)))
			}
		}()
		outcome.offer(run(lg.WithOptions(zap.WithPanicHook(outcome), zap.WithFatalHook(outcome))))
	}()
	return <-outcome
}

type firstError chan error

func (f firstError) offer(err error) {
	select {
	case f <- err:
	default:
	}
}

// OnWrite takes the place of a panic or an exit, so it must not return.
func (f firstError) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	f.offer(judge(withCauses(errors.New(entry.Message), fields)))
	select {}
}

// withCauses adds to err the errors that etcd has logged.
func withCauses(err error, fields []zapcore.Field) error {
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	return err
}
