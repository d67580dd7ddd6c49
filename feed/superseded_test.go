package feed_test

import (
	"context"
	"testing"
)

func TestAFollowerOfASupersededHistoryIncludesNoVersionOfTheNewOne(t *testing.T) {
	t.Parallel()
	for name, supersede := range map[string]func(*forked){
		"the new one is lower":  func(f *forked) { f.store.Reset(f.before) },
		"the new one is higher": (*forked).rewind,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForked(t, true)
			version := f.lost.Position.Version
			ended, end := context.WithCancel(t.Context())
			end()
			supersede(f)
			f.staysBehind()
			if _, err := f.WaitVersion(ended, version); err == nil {
				t.Errorf("it claims version %d, which is now another change", version)
			}
			if _, err := f.WaitVersion(t.Context(), 0); err != nil {
				t.Errorf("it does not answer as one that is cut off: %v", err)
			}
			f.followsARestore()
		})
	}
}
