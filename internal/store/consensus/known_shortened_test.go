package consensus_test

import (
	"context"
	"encoding/binary"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// With its record of the length whole, the same store waits: see [TestAShortenedLogIsGivenUpOnlyByName].
func TestAShortenedLogIsNoticedThoughItsLengthWasNotRecorded(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(record string) error{
		"31564537 kept no record":                                 os.Remove,
		"a loss of power, or a return to 31564537, left it short": func(record string) error { return os.WriteFile(record, binary.BigEndian.AppendUint64(nil, 1), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			s := shortenBeforeASave(t)
			testkit.Check(spoil(s.configs[1].Dir + "/etcd/log-length"))
			s.start(s.all()...)
			var lost bool
			eventually(t, "a read, or word of the damage", func(ctx context.Context) error {
				if strings.Contains(s.members[1].Waiting(), "damaged") {
					return nil
				}
				got, err := s.members[1].Client().Get(ctx, s.acked[0])
				lost = err == nil && len(got.Kvs) == 0
				return err
			})
			testkit.KnownBug(t, "a store with one lost disk and one shortened log starts without an acknowledged write", lost)
		})
	}
}
