package member_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

var pauses = flag.Int("pauses", 2, "rounds of TestAMemberPausedAsTheStoreRestartsCatchesUp")

func TestAMemberPausedAsTheStoreRestartsCatchesUp(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			op := addOp(fmt.Sprint("filler-", i))
			op.Table = "filler"
			_, _ = s.Store().Apply(ctx, client.Change{Ops: []client.Op{op}}) // The store is often down.
			time.Sleep(20 * time.Millisecond)
		}
	})
	for range *pauses {
		// With a shorter log than the others, it starts by hearing only the best of them.
		_, others := s.leader()
		paused := others[rand.N(2)]
		paused.Kill()
		s.add()
		kill(s.members...)
		before := s.starts(paused)
		s.start(s.members...)
		for ctx := s.patient(); s.starts(paused) == before; time.Sleep(time.Millisecond) {
			s.must(ctx.Err())
		}
		time.Sleep(rand.N(time.Millisecond << rand.N(10)))
		paused.Pause()
		time.Sleep(rand.N(7 * time.Second)) // Past etcd's timeouts for connections and reads, or not.
		paused.Resume()
		for _, m := range s.members {
			if err := m.WaitReady(s.patient()); err != nil {
				_ = syscall.Kill(m.PID(), syscall.SIGQUIT) // For its goroutines, in the log that is kept.
				time.Sleep(time.Second)
				t.Fatal(err)
			}
		}
	}
	s.hasEverything()
}

// starts counts the times that a member has been let in.
func (s *scene) starts(member *cluster.Node) int {
	log, err := os.ReadFile(member.Log)
	s.must(err)
	return bytes.Count(log, []byte("; starting"))
}
