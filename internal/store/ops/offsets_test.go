package ops_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

func TestNoVersionListsARecordOfATopicTwice(t *testing.T) {
	const first, second = "aaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbb"
	sealedIn := func(table, log string, partition, from, to int) string {
		if log != "" {
			log = "-of-" + log
		}
		return fmt.Sprintf(`{"op":"add","table":%q,"segment":"%d-%d-to-%d%s-0123456789abcdef.parquet","replicas":["a"]}`, table, partition, from, to, log)
	}
	sealed := func(log string, from, to int) string { return sealedIn("new", log, 0, from, to) }
	growing := func(log string, from int) string {
		return fmt.Sprintf(`{"op":"add","table":"new","segment":"%s-%d","growing":true,"uri":"kafka:clicks/0/%[2]d?id=%[1]s","replicas":["a"]}`, log, from)
	}
	dropGrowing := fmt.Sprintf(`{"op":"drop","table":"new","segment":"%s-100"}`, first)
	table, ofLastRelease := together(sealed(first, 50, 100), growing(first, 100)), together(sealed("", 0, 100), growing(first, 100))
	force, job := func(c *ops.Change) { c.Force = true }, func(c *ops.Change) { c.OfJob = true }
	for name, c := range map[string]struct {
		before, change string
		edit           func(*ops.Change)
		code           refusal.Code
	}{
		"a seal":                          {before: table, change: together(dropGrowing, sealed(first, 100, 150), growing(first, 150))},
		"a seal that leaves some in both": {table, together(dropGrowing, sealed(first, 100, 150), growing(first, 149)), nil, refusal.Invalid},
		"a successor that goes back":      {table, together(dropGrowing, growing(first, 99)), nil, refusal.Invalid},
		"an earlier file":                 {before: table, change: sealed(first, 0, 50)},
		"one that reaches further":        {table, sealed(first, 0, 51), nil, refusal.Invalid},
		"one that the stream has":         {table, sealed(first, 500, 600), force, refusal.Invalid},
		"one of another partition":        {before: table, change: sealedIn("new", first, 1, 0, 500)},
		"one of another topic":            {before: table, change: sealed(second, 0, 500)},
		"one in the other half":           {together(table, joined(`,"handover":"segments"`)), together(sealedIn("old", first, 0, 0, 51), backfillH), nil, refusal.Invalid},
		"one that names no topic":         {table, sealed("", 0, 60), nil, refusal.NeedsForce},
		"that, with force":                {before: table, change: sealed("", 0, 60), edit: force},
		"a seal by the last release":      {before: ofLastRelease, change: together(dropGrowing, sealed("", 100, 150), growing(first, 150))},
		"a topic that is made again":      {before: ofLastRelease, change: together(dropGrowing, growing(second, 0))},
		"a stream that a job brings back": {ofLastRelease, together(dropGrowing, growing(first, 0)), job, refusal.NeedsForce},
	} {
		t.Run(name, func(t *testing.T) {
			if c.edit == nil {
				c.edit = func(*ops.Change) {}
			}
			expectRefusal(t, after(t, c.before).sequence(c.change, c.edit), c.code, "count twice")
		})
	}
}
