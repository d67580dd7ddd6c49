package sql

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerConfirmsNoSegmentThatMisdescribesItsFile(t *testing.T) {
	s := newScene(t, "--time", "t=ts:us", "--key", "t=tenant")
	s.write("t/tenant=t07/a.parquet", "SELECT 1700000000000000 + i * 1000 AS ts FROM range(100) r(i)")
	s.sync("t")
	store := s.cluster.Store()
	store.GiveUp = func(reply *client.Error) bool { return strings.Contains(string(reply.Body), `"problem"`) }
	content := func(old, new string) func(*client.Segment) {
		return func(l *client.Segment) { l.Content = strings.Replace(l.Content, old, new, 1) }
	}
	for _, c := range []struct {
		saying  string
		mistake func(*client.Segment)
	}{
		{"its times need", func(l *client.Segment) { *l.Start++ }},
		{"its times need", func(l *client.Segment) { *l.End-- }},
		{"its times need", content("unit=us", "unit=ms")},
		{"range cannot be checked", content("time=ts", "time=")},
		{"a key of partition", func(l *client.Segment) { *l.Partition ^= 1 }},
		{"partition cannot be checked", content("key=tenant", "key=")},
		{"has 100 rows", func(l *client.Segment) { l.Rows = 7 }},
		{"not the segment's content", content("?", "0?")},
	} {
		line := s.lines("t")[0]
		// The store would refuse some of these itself, in a table that has a time and a key.
		line.Table, line.Name = "undescribed", "tenant=t07/by-hand"
		c.mistake(&line)
		if _, err := store.Apply(t.Context(), client.Change{Ops: []client.Op{{Op: client.OpPut, Segment: line}}}); err == nil || !strings.Contains(err.Error(), c.saying) {
			t.Errorf("want %q, got %v", c.saying, err)
		}
	}
	s.check("FROM t")
}

func TestAnotherTimeColumnComesWithItsOwnBounds(t *testing.T) {
	s := newScene(t, "--time", "t=sent")
	s.write("t/a.parquet", "SELECT 1000 AS sent, 9000 AS seen")
	s.write("t/b.parquet", "SELECT 9000 AS sent, 1000 AS seen")
	for _, time := range []string{"sent", "seen", "seen:s", "sent"} {
		s.flags[len(s.flags)-1] = "t=" + time
		before := s.head()
		if out := s.sync("t"); !strings.Contains(out, "2 put") || s.passesAfter(before) != 1 {
			t.Errorf("got %s", out)
		}
		s.checkReads(1, "FROM t WHERE "+time[:4]+" = 1000")
	}
	byHand := schema.Table{Columns: []duck.Column{{Name: "seen", Type: "INTEGER"}}, Time: "seen", Unit: schema.Milliseconds}
	edit := client.Op{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: testkit.Must(byHand.Settings())}
	if _, err := s.cluster.Store().Apply(t.Context(), client.Change{Ops: []client.Op{edit}}); err == nil || !strings.Contains(err.Error(), "would skip rows") {
		t.Errorf("another time, with the old bounds, gave %v", err)
	}
	s.check("FROM t WHERE seen = 1000")
}
