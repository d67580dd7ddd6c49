package check_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

func TestAJoinerMustGetWhatItCouldHaveHadAlone(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(joiner *recording.Exchange)
		broken check.Rule
	}{
		"a join before the change": {edit: func(*recording.Exchange) {}},
		"a join on an old version": {func(x *recording.Exchange) { x.Due, x.Sent = at(1.55), at(1.55) }, check.Forward},
		"the leader's request id":  {func(x *recording.Exchange) { x.Answer.RequestID = "leader" }, check.Shared},
		"no payload":               {func(x *recording.Exchange) { x.Query.Payload = nil }, check.Shared},
		"too old for the joiner":   {func(x *recording.Exchange) { x.Query.MaxAgeMS = 500 }, check.Shared},
	} {
		// The run lasts from 0.8 s to 1.6 s. The router answers on version 11 at 1.5 s.
		leader := aged(answer(0.8, 10, "a", "b"), 0.9, false)
		leader.Done, leader.Query.Payload, leader.Answer.RequestID = at(1.6), []byte(`"panel"`), "leader"
		joiner := leader
		joiner.Answer.RequestID, joiner.Answer.Shared = "joiner", true
		c.edit(&joiner)
		s := sound()
		s.answers = append(s.answers, leader, joiner)
		r := s.check(t)
		if r.Judged[check.Shared] != 1 || r.Violations != r.ByRule[c.broken] || (r.Violations > 0) != (c.broken != "") {
			t.Errorf("%s: judged %v, and found %+v", name, r.Judged, r.Examples)
		}
	}
}
