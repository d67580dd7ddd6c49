package check_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/stub/stream"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
	"github.com/tidemark/tidemark/internal/testkit"
)

// streaming is a sound history in which table g has a stream, sealed up to row 500
// and growing on x and y. Its last answer, at 60 s, has read it.
func streaming() *story {
	s := sound()
	segments := []client.Segment{{Table: "g", Name: "stream.0.0.500", Replicas: []string{"z"}}, growingOn([]string{"x", "y"})}
	s.placement, s.final = append(s.placement, segments...), append(s.final, segments...)
	x := answer(60, 12)
	x.Query.Table, x.Query.Payload = "g", []byte(stream.Payload)
	x.Answer.Segments, x.Answer.Checksum = 2, fmt.Sprintf("%016x", model.Checksum(segments[0].Name)+model.Checksum(segments[1].Name))
	s.ask(x)
	s.read(59_500, 500, 500, 59_500)
	return s
}

func growingOn(online []string, offline ...string) client.Segment {
	return client.Segment{Table: "g", Name: "stream.0.500", Growing: true, Replicas: online, Offline: offline}
}

func (s *story) last() *recording.Exchange { return &s.answers[len(s.answers)-1] }

// read gives the last answer a progress, and rows from 0 to sealed and from from to to.
func (s *story) read(progress, sealed, from, to int64) {
	s.last().Answer.Progress, s.last().Answer.Results = progress, []json.RawMessage{
		testkit.Must(json.Marshal(stream.Reading{Spans: []stream.Span{{To: sealed}}})),
		testkit.Must(json.Marshal(stream.Reading{Progress: progress, Spans: []stream.Span{{From: from, To: to}}})),
	}
}

func TestTheRulesOfGrowingSegmentsCatchPlantedFaults(t *testing.T) {
	offline := func(s *story, line client.Segment) { observe(s, client.LogLine{Put: []client.Segment{line}}) }
	// Only x is in the east, and only y is hot.
	laggingUnder := func(setting, value string) func(*story) {
		return func(s *story) {
			s.settings = map[string]map[string]string{"g": {setting: value}}
			s.fault(trace.Stall, 45, 70, "x")
			s.read(45_000, 500, 500, 45_000)
		}
	}
	laggingWithSealedOn := func(servers ...string) func(*story) {
		return func(s *story) {
			laggingUnder("policy", "strict_groups")(s)
			for _, all := range [][]client.Segment{s.placement, s.final} {
				sealed, growing := &all[len(all)-2], &all[len(all)-1]
				sealed.Replicas, sealed.Partition, growing.Partition = servers, new(int32(0)), new(int32(0))
			}
		}
	}
	for _, test := range []edit{
		{"nothing is wrong", "", func(*story) {}},
		{"progress is left out", check.Progress, func(s *story) { s.last().Answer.Progress = 0 }},
		{"sealed segments give progress", check.Progress, func(s *story) { s.answers[0].Answer.Progress = 400 }},
		{"progress is of a hedge that lost", check.Progress, func(s *story) { s.last().Answer.Progress -= 100 }},
		{"progress is more than a reply's", check.Progress, func(s *story) {
			s.read(59_500, 500, 500, 59_600)
			s.last().Answer.Progress += 100
		}},
		{"progress is in the future", check.Progress, func(s *story) { s.read(61_000, 500, 500, 61_000) }},
		{"a future progress counts as now", "", func(s *story) {
			s.read(61_000, 500, 500, 61_000)
			s.last().Answer.Progress = 60_000
		}},
		{"a commit loses a row", check.Streams, func(s *story) { s.read(59_500, 499, 500, 59_500) }},
		{"a commit doubles a row", check.Streams, func(s *story) { s.read(59_500, 501, 500, 59_500) }},
		{"rows end before the progress", check.Streams, func(s *story) { s.read(59_500, 500, 500, 59_499) }},
		{"a laggard is still read", check.Laggard, func(s *story) {
			s.fault(trace.Stall, 45, 70, "x")
			s.read(45_000, 500, 500, 45_000)
		}},
		{"a replica within max_lag is read", "", func(s *story) {
			s.fault(trace.Stall, 51, 70, "x")
			s.read(51_000, 500, 500, 51_000)
		}},
		{"every replica is stalled", "", func(s *story) {
			s.fault(trace.Stall, 45, 70, "x", "y")
			s.read(45_000, 500, 500, 45_000)
		}},
		{"a required zone has only a laggard", "", laggingUnder("require_zone", "east")},
		{"a router's own zone has only a laggard", "", laggingUnder("require_zone", "local")},
		{"a required tier has a replica that keeps up", check.Laggard, laggingUnder("require_tier", "hot")},
		{"only a laggard has the whole partition", "", laggingWithSealedOn("x")},
		{"another has the whole partition", check.Laggard, laggingWithSealedOn("x", "y")},
		{"a laggard goes offline", "", func(s *story) {
			s.fault(trace.Stall, 45, 70, "x")
			offline(s, growingOn([]string{"y"}, "x"))
		}},
		{"a short stall takes a replica offline", check.Unexplained, func(s *story) {
			s.fault(trace.Stall, 45, 50, "x")
			offline(s, growingOn([]string{"y"}, "x"))
		}},
		{"a stall takes a sealed replica offline", check.Unexplained, func(s *story) {
			s.fault(trace.Stall, 45, 70, "z")
			offline(s, client.Segment{Table: "g", Name: "stream.0.0.500", Offline: []string{"z"}})
		}},
		{"lag takes the last replica", check.Laggard, func(s *story) {
			s.fault(trace.Stall, 45, 70, "x", "y")
			offline(s, growingOn(nil, "x", "y"))
		}},
	} {
		s := streaming()
		test.do(s)
		r := s.check(t)
		if r.Violations != r.ByRule[test.rule] || (r.Violations == 0) != (test.rule == "") {
			t.Errorf("%s: got %v, want only violations of %q", test.name, r.Examples, test.rule)
		}
	}
}
