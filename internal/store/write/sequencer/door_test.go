package sequencer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestNewChangesWaitAtTheDoorWhileTheBuildersLineIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term := &term{ctx: t.Context(), door: newDoor(), queues: [queueCount]chan *job{make(chan *job)}}
		for range lineLength {
			go func() { _ = term.enqueue(t.Context(), &job{queue: smallQueue}) }()
		}
		synctest.Wait()
		for range 2 * doorTurns { // Each that gives up must leave its turn.
			ctx, cancel := context.WithTimeout(t.Context(), doorPatience/2)
			if _, err := term.door.enter(ctx); err == nil {
				t.Fatal("a change passed a full line")
			}
			cancel()
		}
		began := time.Now()
		if _, err := term.door.enter(t.Context()); !refusal.Is(err, refusal.Busy) || time.Since(began) != doorPatience {
			t.Fatalf("a change whose writer would wait for ever got %v after %v", err, time.Since(began))
		}
		if term.door.crowded() {
			t.Fatal("the door is crowded with nobody there")
		}
		for range 2 * lineLength {
			go func() { _, _ = term.door.enter(t.Context()) }()
		}
		if synctest.Wait(); !term.door.crowded() {
			t.Fatal("new changes are still read")
		}
		time.Sleep(doorPatience)
		synctest.Wait()
		<-term.queues[smallQueue]
		for range 2 * doorTurns {
			testkit.Must(term.door.enter(t.Context()))()
		}
	})
}

func TestTheBalancersChangesPassABacklogOfWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seq := NewRig(t).Sequencer()
		submit := func(writer, op string) error {
			_, err := seq.Submit(t.Context(), sure(ops.Parse([]byte(`{"background":true,"ops":[`+op+`]}`))), Request{Writer: writer, Token: writer})
			return err
		}
		if err := submit("first", `{"op":"add","table":"t","segment":"s","replicas":["a"]}`); err != nil {
			t.Fatal(err)
		}
		if !seq.open.Load().door.line.TryAcquire(lineLength) {
			t.Fatal("the line is not empty")
		}
		const copying = `{"op":"replicas","table":"t","segment":"s","replicas":["a","c"]}`
		if err := submit("writer", copying); !refusal.Is(err, refusal.Busy) {
			t.Fatalf("behind a full line, a writer got %v", err)
		}
		began := time.Now()
		if err := submit(client.BalancerPrefix+"me", copying); err != nil || time.Since(began) > 0 {
			t.Fatalf("the balancer got %v after %v", err, time.Since(began))
		}
	})
}
