package ops_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/labels"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/servers/pick"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// A scenario is commands, each on a line that starts with "> " and followed by
// its expected output. Servers a, b and c have registered and are alive.
//
//	> OPS         the inside of a change's list of ops
//	> body JSON   a whole body
//	> silent a b  these servers confirm nothing from now on
//	> digests 1 2 what a, b and so on report of every load from now on
//	> stop a      the server is no longer alive
//	> unloaded a  it has unloaded all its leaving copies
//	> gives a k v the server gives itself this label
//	> start a     it is alive again
//	> lose a      its replicas in table t are awaited, as after the loss of its disk
//	> relieve N   a balancer has room for N extra replicas, and relieves partition 0 of table t
type scenario struct {
	extras  pick.Allowance
	head    *placement.Snapshot
	nextID  uint64
	silent  []string
	digests []string
	spares  func(table string, s *placement.Segment) (placement.SegmentID, bool)
}

func newScenario() *scenario {
	s := &scenario{head: aged(upgrade.Empty(0)), nextID: 1}
	for i, name := range []string{"a", "b", "c"} {
		s.setServer(placement.Server{ID: placement.ServerID(i), Name: name, Alive: true}, ledger.Account{}.Of(placement.ServerID(i)))
	}
	return s
}

func (s *scenario) setServer(server placement.Server, facts ...placement.Fact) {
	s.head, _ = s.head.Seal(&placement.Delta{Servers: []placement.Server{server}, Facts: facts})
}

func (s *scenario) unloaded(name string) {
	server, _ := s.head.ServerByName(name)
	for _, edit := range ledger.Revise(s.head, func(e *ledger.Entry) { e.Remove(server.ID) }) {
		s.setServer(server, edit(s.head))
	}
}

func (s *scenario) lose(name string) {
	server, _ := s.head.ServerByName(name)
	edits := placement.TableDelta{Name: "t"}
	for seg := range s.head.Table("t").All() {
		if i := slices.Index(seg.Online, server.ID); i >= 0 {
			seg.Online = slices.Delete(slices.Clone(seg.Online), i, i+1)
			seg.Offline = slices.Sorted(slices.Values(append(slices.Clone(seg.Offline), server.ID)))
			edits.Put = append(edits.Put, seg)
		}
	}
	s.head, _ = s.head.Seal(&placement.Delta{Tables: []placement.TableDelta{edits}})
}

func (s *scenario) run(command string) string {
	body := `{"ops":[` + command + `]}`
	switch verb, rest, _ := strings.Cut(command, " "); verb {
	case "silent":
		s.silent = strings.Fields(rest)
		return ""
	case "digests":
		s.digests = strings.Fields(rest)
		return ""
	case "unloaded":
		s.unloaded(rest)
		return ""
	case "gives":
		words := strings.Fields(rest)
		server, _ := s.head.ServerByName(words[0])
		server.Attrs = labels.Giving(server.Attrs, map[string]string{words[1]: words[2]})
		s.setServer(server)
		return ""
	case "lose":
		s.lose(rest)
		return ""
	case "stop", "start":
		server, _ := s.head.ServerByName(rest)
		server.Alive = verb == "start"
		s.setServer(server)
		return ""
	case "relieve":
		room, _ := strconv.Atoi(rest)
		s.extras.Grant(client.BalancerStatus{Extra: 10, Budget: 10 + room, Relieved: map[string][]int32{"t": {0}}}, nil)
		return ""
	case "body":
		body = rest
	}
	out, err := s.commit([]byte(body))
	if err != nil {
		no := refusal.From(err, "not a refusal")
		return fmt.Sprintf("%s: %s\n", no.Code, no.Message)
	}
	return out
}

func (s *scenario) commit(body []byte) (string, error) {
	change, err := ops.Parse(body)
	if err != nil {
		return "", err
	}
	name := lines.NamesIn(s.head)
	change.Spares, change.Allowance = s.spares, &s.extras
	draft, err := change.Evaluate(s.head, s.nextID)
	if err != nil {
		return "", err
	}
	draft.Reports = func(id placement.ServerID, _ placement.SegmentID) (r holdings.Report) {
		if int(id) < len(s.digests) {
			r.DataDigest = holdings.HashData(s.digests[id])
		}
		return r
	}
	delta, err := draft.Delta(func(id placement.ServerID, _ placement.SegmentID) bool { return !slices.Contains(s.silent, name(id)) })
	if err != nil {
		return "", err
	}
	draft.AddRecords(delta)
	next, err := s.head.Seal(ledger.Record(s.head, delta, change.Force))
	if err != nil {
		return "", err
	}
	s.head, s.nextID = next, s.nextID+uint64(change.Lines)
	var out strings.Builder
	for l := range draft.Loads() {
		fmt.Fprintf(&out, "load #%d on %s\n", l.Segment.ID, name(l.Server))
	}
	for _, id := range delta.Retire {
		fmt.Fprintln(&out, "retire", name(id))
	}
	for _, server := range delta.Servers {
		line, _ := json.Marshal(lines.Server(server))
		fmt.Fprintf(&out, "server %s\n", line)
	}
	for _, t := range delta.Tables {
		describeTable(&out, t, lines.NamesIn(next))
	}
	if out.Len() == 0 {
		return "no change\n", nil
	}
	return out.String(), nil
}

func describeTable(out *strings.Builder, t placement.TableDelta, name lines.Names) {
	if placement.IsStaged(t.Name) {
		t.Name = "staged " + placement.TableOf(t.Name)
	}
	if t.Take && !strings.HasPrefix(t.Name, "staged ") {
		fmt.Fprintln(out, "switch", t.Name)
	}
	if t.Drop {
		fmt.Fprintln(out, "drop table", t.Name)
	}
	if t.Settings != nil {
		fmt.Fprintln(out, "table", t.Name, t.Settings)
	}
	for _, segment := range t.Remove {
		fmt.Fprintln(out, "remove", segment)
	}
	for _, segment := range t.Put {
		var line jx.Writer
		lines.WriteSegment(&line, t.Name, &segment, name)
		for _, id := range segment.Disabled {
			line.RawStr(" disabled on " + name(id))
		}
		fmt.Fprintf(out, "put #%d %s\n", segment.ID, line.Buf)
	}
}

func scenarioFiles(t testing.TB) map[string]string {
	paths, _ := filepath.Glob("testdata/*.txt")
	files := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[path] = string(text)
	}
	if len(files) == 0 {
		t.Fatal("no scenarios")
	}
	return files
}

func TestScenarios(t *testing.T) {
	testkit.Scenarios(t, func(*testing.T) func(string) string { return newScenario().run })
}

// Whatever is accepted is valid JSON and makes a delta that a snapshot takes.
func FuzzAnyBodyIsRefusedOrSealed(f *testing.F) {
	for _, text := range scenarioFiles(f) {
		for line := range strings.Lines(text) {
			if command, ok := strings.CutPrefix(line, "> {"); ok {
				f.Add(`{"ops":[{` + command + `]}`)
			}
		}
	}
	f.Fuzz(func(t *testing.T, body string) {
		s := newScenario()
		s.run(`{"op":"add","table":"t","segment":"s","replicas":["a","b"]}`)
		_, err := s.commit([]byte(body))
		if err == nil && !json.Valid([]byte(body)) {
			t.Fatal("invalid JSON was accepted")
		}
		if err != nil && refusal.From(err, "").Code == "" {
			t.Fatalf("not a refusal: %v", err)
		}
	})
}

func TestTheHashOfAChangeIgnoresLayoutButNotMeaning(t *testing.T) {
	hash := func(body string) uint64 {
		change, err := ops.Parse([]byte(body))
		if err != nil {
			t.Fatal(err)
		}
		return change.Hash
	}
	const body = `{"ops":[{"op":"put","table":"t","segment":"s","start":1,"end":5,"partition":2,"rows":3,"replicas":["a"]}]}`
	if hash(body) != hash(` {"id":"x","ops":[{"replicas":[ "\u0061" ],"offline":null,"rows":3,"partition":2,"end":5,"start":1,"segment":"s","table":"t","op":"put"}]}`) {
		t.Error("the layout changed the hash")
	}
	for _, edit := range [][2]string{{`"put"`, `"add"`}, {`"t"`, `"u"`}, {`"s"`, `"r"`}, {":1", ":0"}, {":5", ":6"}, {":2", ":0"}, {":3", ":4"}, {`"a"`, `"b"`}, {"replicas", "offline"}, {`"rows"`, `"content":"c","rows"`}, {`"rows"`, `"uri":"c","rows"`}} {
		if hash(body) == hash(strings.Replace(body, edit[0], edit[1], 1)) {
			t.Errorf("changing %s to %s kept the hash", edit[0], edit[1])
		}
	}
}
