package ingest

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

func TestAPartitionThatStopsSaysWhatToDoAndThenGoesOn(t *testing.T) {
	const pass = "`tidemark-sql table set t x_kafka_bad_records=set_aside`"
	setBadAside := func(r *rig) { r.table.settings[settingBad] = setAside }
	for name, c := range map[string]struct {
		record, cause, advice string
		follow                func(*rig)
		rows                  int64
	}{
		"an empty time, which a wider type takes": {
			`{"at":""}`, `column "at": as TIMESTAMP WITH TIME ZONE`, "; give --types a type that holds it, or run " + pass,
			func(r *rig) { r.Types = []duck.Column{{Name: "at", Type: "VARCHAR"}} }, 2,
		},
		"an empty time, which is set aside": {`{"at":""}`, `column "at"`, pass, setBadAside, 1},
		"a tombstone":                       {"", "tombstone", "; to go on without such records, run " + pass, setBadAside, 1},
	} {
		t.Run(name, func(t *testing.T) {
			const good = `{"at":"2024-03-08T10:00:00Z"}`
			r := newEmptyRig(t)
			r.topic.Produce(0, good)
			r.settle()
			r.seal()
			r.table.segments = 2 // That file, and the growing one.
			r.topic.Produce(0, c.record, good)
			r.settle()
			why := r.explain(r.sealer.report().trouble)
			if !strings.Contains(why, "offset 1 of partition 0") || !strings.Contains(why, c.cause) || !strings.HasSuffix(why, c.advice) || r.sealer.spool.next.Offset != 1 {
				t.Fatalf("at %s it says: %s", r.sealer.spool.next.Where(), why)
			}
			c.follow(r)
			r.settle()
			if s := r.sealer.spool; r.sealer.report().trouble != nil || s.next.Offset != 3 || s.last.rows != c.rows || int64(s.setAside) != 2-c.rows {
				t.Errorf("at %s it has %d rows and %d set aside: %v", s.next.Where(), s.last.rows, s.setAside, r.sealer.report().trouble)
			}
		})
	}
}
