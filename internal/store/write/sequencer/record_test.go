package sequencer

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stalledRecord is a log whose record of reservations cannot be written.
type stalledRecord struct{ Log }

func (stalledRecord) SaveReserved(ctx context.Context, _ []byte) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestARefusalIsWithheldWhileTheRecordMayHaveItsLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.seq = New(Config{Log: stalledRecord{s.world}, History: s.history, Keeper: s.world, ConfirmTimeout: 5 * time.Second, Logger: slog.New(slog.DiscardHandler)})
		s.seq.servers = s.world
		ctx, resign := context.WithCancel(t.Context())
		var leading sync.WaitGroup
		leading.Go(func() { s.seq.Lead(ctx) })
		defer leading.Wait()
		defer resign()
		s.run("slow b 1s")
		s.run(`send w {"op":"add","table":"t","segment":"x","replicas":["b"]}`)
		s.run(`send other {"op":"add","table":"t","segment":"x","replicas":["a"]}`)
		if got := s.run("wait 5s"); !strings.Contains(got, errNoTerm.Message) {
			t.Errorf("the writer got %q", got)
		}
	})
}
