package consensus

import "testing"

func TestAFounderThatWasSilentDuringARecoveryHoldsItBackIfItsLogMayBeLonger(t *testing.T) {
	for founder, holds := range map[string]bool{"b": true, "c": false} {
		seeded := report{Epoch: 1, Seed: &seedRecord{Uncompared: []string{"b"}}}
		if why := objection(report{Name: founder, State: waiting, Damaged: true}, seeded); (why != "") != holds {
			t.Errorf("%s has the objection %q", founder, why)
		}
	}
}
