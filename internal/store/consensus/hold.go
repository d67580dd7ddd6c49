package consensus

import (
	"io"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// readerStarts is what each of etcd's stream readers logs before it first dials its peer.
// TestMemberHearsNoOlderPeerBeforeItsMessagesAreScreened fails if an upgrade changes that.
const readerStarts = "started stream reader with remote peer"

// holdReaders returns a logger that keeps etcd from dialling its peers until released is closed.
//
// etcd dials as it loads, and hands what it reads to raft before [engine.screen] can
// stand in between. Its logger is the only code of ours that it runs by then.
func holdReaders(lg *zap.Logger, released <-chan struct{}) *zap.Logger {
	infoOnly := zap.LevelEnablerFunc(func(l zapcore.Level) bool { return l == zap.InfoLevel })
	sink := zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), infoOnly)
	hold := zapcore.RegisterHooks(sink, func(e zapcore.Entry) error {
		if e.Message == readerStarts {
			<-released
		}
		return nil
	})
	return lg.WithOptions(zap.WrapCore(func(core zapcore.Core) zapcore.Core { return zapcore.NewTee(core, hold) }))
}
