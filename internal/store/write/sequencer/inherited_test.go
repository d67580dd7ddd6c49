package sequencer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASequencerSpeaksForEarlierTermsOnlyWhileThereIsNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		inherited := func() (uint64, error) {
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return s.seq.Inherited(ctx)
		}
		write := func(name string) {
			synctest.Wait()
			s.send(name, `{"ops":[{"op":"add","table":"t","segment":"`+name+`","replicas":["a"]}]}`, "")
			time.Sleep(time.Second)
		}
		s.elect()
		write("first")
		s.elect()
		defer func() { s.resign(); time.Sleep(time.Minute) }()
		write("second")
		if got, err := inherited(); got != 2 || err != nil || s.history.Extent().Head != 4 {
			t.Errorf("got %d, %v; want the head at which the second term began", got, err)
		}
		s.mu.Lock()
		s.head.Version++ // Another member has begun a term, unknown to this one.
		s.mu.Unlock()
		if got, err := inherited(); err == nil {
			t.Errorf("a deposed sequencer gave %d", got)
		}
	})
}
