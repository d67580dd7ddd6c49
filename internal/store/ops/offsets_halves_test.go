package ops_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

// topicFile is an op on the file of a topic's first partition that has ten offsets, and as many milliseconds.
func topicFile(op, table string, from int) string {
	named := fmt.Sprintf(`"op":%q,"table":%q,"segment":"0-%d-to-%d-of-aaaaaaaaaaaaaaaa-0123456789abcdef.parquet"`, op, table, from, from+10)
	if op == "drop" {
		return "{" + named + "}"
	}
	return fmt.Sprintf(`{%s,"start":%d,"end":%d,"replicas":["a"]}`, named, from, from+10)
}

func topicStream(partition, from int) string {
	return fmt.Sprintf(`{"op":"add","table":"new","segment":"%d-from-%d","growing":true,"uri":"kafka:clicks/%[1]d/%[2]d?id=aaaaaaaaaaaaaaaa","replicas":["a"]}`, partition, from)
}

// Every writer waits while the store judges a change.
func TestTheCheckOfOffsetsReadsOnlyNamesAndNoneInAHandover(t *testing.T) {
	const segments = 3000
	var files []string
	for i := range segments {
		files = append(files, topicFile("add", "new", 10*i))
	}
	s := after(t, together(files...), joined(`,"handover":"segments"`))
	for name, c := range map[string]struct {
		list string
		most float64
	}{
		"a handover":      {together(topicFile("drop", "new", 0), topicFile("add", "old", 0)), segments / 3},
		"a new partition": {topicStream(1, 0), segments + segments/3},
	} {
		change := testkit.Must(ops.Parse([]byte(`{"ops":[` + c.list + `]}`)))
		if n := testing.AllocsPerRun(1, func() { testkit.Must(change.Evaluate(s.head, 1<<20)) }); n > c.most {
			t.Errorf("%s allocates %v times", name, n)
		}
	}
}

func TestHalvesShareNoOffset(t *testing.T) {
	join := joined(`,"handover":"segments"`)
	for name, c := range map[string]struct {
		before, change string
		code           refusal.Code
	}{
		"a join":                      {before: together(topicFile("add", "old", 0), topicStream(0, 10)), change: join},
		"a join of a replay":          {together(topicFile("add", "old", 0), topicStream(0, 9)), join, refusal.Invalid},
		"one that brings the history": {topicStream(0, 9), together(topicFile("add", "old", 0), join), refusal.Invalid},
		"one that brings the replay":  {topicFile("add", "old", 0), together(topicStream(0, 9), join), refusal.Invalid},
		"a seal into the history": {
			before: together(topicStream(0, 0), join),
			change: together(`{"op":"drop","table":"new","segment":"0-from-0"}`, topicFile("add", "old", 0), topicStream(0, 10)),
		},
		"one that leaves some in both": {
			together(topicStream(0, 0), join),
			together(`{"op":"drop","table":"new","segment":"0-from-0"}`, topicFile("add", "old", 0), topicStream(0, 9)), refusal.Invalid,
		},
	} {
		t.Run(name, func(t *testing.T) {
			expectRefusal(t, after(t, c.before).sequence(c.change), c.code, "count twice")
		})
	}
}
