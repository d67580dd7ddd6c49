package testkit

import "testing"

// verdict records a failure in place of ending the test.
type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Fatalf(string, ...any) { v.failed = true }

func TestOnlyABugThatAlwaysShowedFailsItsTestByGoing(t *testing.T) {
	for _, c := range []struct {
		name          string
		mark          func(testing.TB, string, bool)
		shown, failed bool
	}{
		{"known, shown", KnownBug, true, false},
		{"known, gone", KnownBug, false, true},
		{"intermittent, shown", IntermittentBug, true, false},
		{"intermittent, not shown", IntermittentBug, false, false},
	} {
		v := &verdict{TB: t}
		c.mark(v, c.name, c.shown)
		if v.failed != c.failed {
			t.Errorf("%s: failed is %v, want %v", c.name, v.failed, c.failed)
		}
	}
}
