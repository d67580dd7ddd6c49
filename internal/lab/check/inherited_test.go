package check_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/testkit"
)

// listed puts a segment on servers such as "x y/z", of which z is offline.
func listed(s client.Segment, servers string) client.Segment {
	online, offline, _ := strings.Cut(servers, "/")
	s.Replicas, s.Offline = strings.Fields(online), strings.Fields(offline)
	return s
}

// flagsLast reports whether the last of some changes is found to have another effect than its op. The table
// starts with a on x, y and v, and with b on y and u.
func flagsLast(t *testing.T, target string, ops []client.Op, effects ...client.Segment) bool {
	s := &story{placement: []client.Segment{segment("a", 10, 1, "v", "x", "y"), segment("b", 20, 1, "u", "y")}, stub: stubStream(10, true)}
	s.settings = map[string]map[string]string{"t": {"replicas": target}}
	final := map[string]client.Segment{"a": s.placement[0], "b": s.placement[1]}
	for i, op := range ops {
		id, version := string(rune('p'+i)), uint64(11+i)
		s.writes = append(s.writes, recording.Write{ID: id, Ops: []client.Op{op}, Sent: at(float64(i)), Done: at(float64(i) + 0.1), Version: version})
		s.log = append(s.log, client.LogLine{Version: version, ID: id, Put: effects[i : i+1]})
		final[effects[i].Name] = effects[i]
	}
	for _, segment := range final {
		s.final = append(s.final, segment)
	}
	flagged := s.check(t).ByRule[check.Durable] > 0

	sum := check.TableSum{Version: uint64(10 + len(ops))}
	for _, segment := range final {
		sum.Add(segment)
	}
	// A share's first placement has no extra replicas, so here they come by the log.
	log := append([]client.LogLine{{Version: 10, Put: s.placement}}, s.log...)
	apart := check.Apart{Base: 9, Settings: s.settings["t"], Log: linesIn(t, log...)}
	if found := testkit.Must(apart.Store(s.writes, map[string]check.TableSum{"t": sum})); (found.ByRule[check.Durable] > 0) != flagged {
		t.Errorf("of %+v, the whole's checker flags %v, and a share's finds %+v", effects, flagged, found)
	}
	return flagged
}

func TestNewDataMayInheritOnlyAnEarlierSegmentsServers(t *testing.T) {
	for name, test := range map[string]struct {
		target, named, got string
		start              int64
		sound              bool
	}{
		"a neighbour's":                {"1", "z", "z/x y", 30, true},
		"online at once":               {"1", "z", "x z", 30, true},
		"online in the writer's place": {"1", "z", "x/z", 30, false},
		"the neighbour has no extra":   {"3", "p q z", "p q z/x", 30, false},
		"the table has no target":      {"", "z", "z/x", 30, false},
		"more than the target named":   {"1", "w z", "w z/x", 30, false},
		"more than it has":             {"1", "z", "z/v x y", 30, false},
		"a stranger":                   {"1", "z", "z/w", 30, false},
		"two neighbours' together":     {"1", "z", "z/u x", 30, false},
		"a later segment's":            {"1", "z", "z/x", 0, false},
		"without the writer's":         {"1", "z", "x/y", 30, false},
	} {
		n := segment("n", test.start, 1)
		if flagged := flagsLast(t, test.target, []client.Op{{Op: client.OpAdd, Segment: listed(n, test.named)}}, listed(n, test.got)); flagged == test.sound {
			t.Errorf("%s: flagged is %v", name, flagged)
		}
	}
}

func TestNewDataMayNotInheritWhatHadGoneBeforeItWasSent(t *testing.T) {
	a, n := segment("a", 10, 1, "y"), segment("n", 30, 1, "z")
	ops := []client.Op{{Op: client.OpReplicas, Segment: a}, {Op: client.OpAdd, Segment: n}}
	if flagsLast(t, "1", ops, a, listed(n, "z/u")) || !flagsLast(t, "1", ops, a, listed(n, "z/x")) {
		t.Error("want b's server allowed, and a's former one flagged")
	}
}

func TestAMovedSegmentMayKeepOnlyItsOwnServers(t *testing.T) {
	for name, test := range map[string]struct {
		named, got string
		sound      bool
	}{
		"its own":                      {"z", "x y z", true},
		"more than it had":             {"z", "v x y z", false},
		"a neighbour's":                {"z", "u z", false},
		"offline":                      {"z", "z/x", false},
		"online in the writer's place": {"z", "x/z", false},
		"a few of its many":            {"x", "x y", true},
		"without the writer's":         {"z", "x y", false},
	} {
		a := segment("a", 10, 1)
		if flagged := flagsLast(t, "1", []client.Op{{Op: client.OpReplicas, Segment: listed(a, test.named)}}, listed(a, test.got)); flagged == test.sound {
			t.Errorf("%s: flagged is %v", name, flagged)
		}
	}
}

func TestTheRemovalOfOneServerMayNotBeUndone(t *testing.T) {
	b := segment("b", 20, 1, "y")
	if !flagsLast(t, "1", []client.Op{{Op: client.OpReplicas, Segment: b}}, listed(b, "u y")) {
		t.Error("it is not flagged")
	}
}

func TestNewDataWithNoRangeMayInheritAnySegmentsServers(t *testing.T) {
	n := segment("n", 0, 1)
	n.Start, n.End = nil, nil
	if flagsLast(t, "1", []client.Op{{Op: client.OpAdd, Segment: listed(n, "z")}}, listed(n, "z/u")) {
		t.Error("it is flagged")
	}
}
