package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// newEmptyRig has no table yet.
func newEmptyRig(t *testing.T) *rig {
	return newEmptyRigOf(t, kafkatest.Start(t, 1))
}

func newEmptyRigOf(t *testing.T, topic *kafkatest.Cluster) *rig {
	r := newRigOf(t, topic, day)
	r.Store, r.table, r.sealers = loadingStore(t), table{format: upgrade.Format8, settings: placement.Attrs{}}, map[string]*sealer{}
	r.Folder = testkit.Must(source.At(r.shop.dir.Path)) // Its DuckDB reads no other.
	return r
}

// settle plays the store for each change that is proposed, and has the sealer read, until nothing more changes.
func (r *rig) settle() {
	for range 10 {
		if len(r.table.growing) > 0 {
			r.read()
		}
		testkit.Check(r.propose(r.ctx))
		change := r.pending.Swap(nil)
		if change == nil {
			return
		}
		r.play(change)
	}
	panic("the table keeps changing")
}

// play does with a change what the store would.
func (r *rig) play(change *client.Change) {
	for _, op := range change.Ops {
		if op.Op == client.OpAdd && op.Growing {
			r.table.growing = []growing{{op.Name, testkit.Must(kafka.ParsePlace(op.URI))}}
		} else if op.Op == client.OpAdd {
			r.added = append(r.added, op)
		}
		maps.Copy(r.table.settings, op.Settings)
	}
	r.proposed = nil
	r.trimTapes()
	r.restartSealer()
}

// seal does so for all that the sealer has read, and returns the files as SQL.
func (r *rig) seal() (files []string) {
	for _, segment := range testkit.Must(r.sealer.spool.save(r.ctx, r.Folder)) {
		files = append(files, duck.Text(segment.URI))
	}
	next := r.sealer.spool.next
	r.table.growing = []growing{{segmentAt(next).Name, next}}
	r.trimTapes()
	r.restartSealer()
	return files
}

func TestAnInferredColumnWidensOnlyWhereNoValueChanges(t *testing.T) {
	const large = "9007199254740993"
	for _, c := range []struct {
		name, values, want string
		// given is the type of --types, for the second value alone.
		given, time string
		setAside    bool
	}{
		{name: "a price", values: "10|10.5|11", want: "DOUBLE [10.0, 10.5, 11.0]"},
		{name: "a price is not set aside", values: `10|"x"|10.5`, setAside: true, want: "DOUBLE [10.0, 10.5]"},
		{name: "the last small integer", values: "-9007199254740992|0.5", want: "DOUBLE [-9007199254740992.0, 0.5]"},
		{name: "an id first", values: large + "|0.5", want: "BIGINT [" + large + "] stopped"},
		{name: "an id later", values: "1|-" + large + "|0.5", want: "BIGINT [1, -" + large + "] stopped"},
		{name: "an id after a fraction", values: "1|0.5|" + large, want: "DOUBLE [1.0, 0.5] stopped"},
		{name: "a large double", values: `0.5|100000000000000000000|1.1e300|"-Infinity"`, want: "DOUBLE [0.5, 1e+20, 1.1e+300, -inf]"},
		{name: "a hash", values: large + "|18446744073709551615", want: "DECIMAL(38,0) [" + large + ", 18446744073709551615]"},
		{name: "a code", values: `10001|"7"|"00501"`, want: "BIGINT [10001, 7] stopped"},
		{name: "a code among doubles", values: `0.5|"00501"`, want: "DOUBLE [0.5] stopped"},
		{name: "a given type", values: `10|"007"|10.5`, given: "BIGINT", want: "BIGINT [10, 7] stopped"},
		{name: "the table's time", values: "10|10.5", time: "x", want: "BIGINT [10] stopped"},
		{name: "a date", values: `"2024-03-08"|""`, want: "DATE [2024-03-08] stopped"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newEmptyRig(t)
			if c.time != "" {
				r.Time = mirror.Bounds{Time: c.time, Unit: "ms"}
			}
			if c.setAside {
				r.table.settings[settingBad] = setAside
			}
			var files []string
			var trouble error
			for i, value := range strings.Split(c.values, "|") {
				if r.Types = nil; i == 1 && c.given != "" {
					r.Types = []duck.Column{{Name: "x", Type: c.given}}
				}
				r.topic.Produce(0, `{"x":`+value+`}`)
				r.settle()
				trouble = r.sealer.report().trouble
				files = append(files, r.seal()...)
			}
			described := testkit.Must(schema.Of(r.table.settings))
			kind := described.Columns[described.Place("x")].Type
			var got string
			testkit.Check(r.shop.with(r.ctx, func(conn *duck.Conn) error {
				query := "SELECT typeof(first(x)) || ' ' || list(x ORDER BY _kafka_offset)::VARCHAR FROM read_parquet([%s], union_by_name = true)"
				got = testkit.Must(conn.Row(r.ctx, fmt.Sprintf(query, strings.Join(files, ","))))[0]
				return nil
			}))
			if errors.As(trouble, new(*kafka.BadRecord)) {
				got += " stopped"
			}
			if got != c.want || !strings.HasPrefix(got, kind+" ") {
				t.Errorf("the column is %s, with %s, want %s: %v", kind, got, c.want, trouble)
			}
		})
	}
}

func TestEachColumnOfTheWidestTableCanWiden(t *testing.T) {
	r := newEmptyRig(t)
	var fields []string
	for i := range kafka.MostColumns - len(kafka.OwnColumns) {
		fields = append(fields, fmt.Sprintf(`"x%d":1`, i))
	}
	record := "{" + strings.Join(fields, ",") + "}"
	for _, value := range []string{":1", ":1.5"} {
		r.topic.Produce(0, strings.ReplaceAll(record, ":1", value))
		r.settle()
	}
	if uri := r.table.growing[0].String(); r.sealer.spool.next.Offset != 2 || len(uri)-len(url.QueryEscape(r.shop.dir.Path)) > placement.MaxNameBytes/2 {
		t.Errorf("the sealer of %s says %+v", uri, r.sealer.report())
	}
}

func TestAnotherFolderIsRefusedUntilAnOperatorNamesIt(t *testing.T) {
	r := newEmptyRig(t)
	r.settle()
	other := t.TempDir()
	r.Folder = testkit.Must(source.At(other))
	if err := r.propose(r.ctx); !errors.As(err, new(mistake)) || !strings.Contains(err.Error(), settingFolder+"="+other+"`") || r.pending.Load() != nil {
		t.Fatalf("it proposes %+v, %v", r.pending.Load(), err)
	}
	r.table.settings[settingFolder] = other
	if r.settle(); !strings.HasPrefix(r.table.growing[0].Columns, other) {
		t.Errorf("its columns are still in %s", r.table.growing[0].Columns)
	}
}

func TestASealerNamesEachFileThatItCouldNotCommit(t *testing.T) {
	r := newRig(t, day)
	var log bytes.Buffer
	r.Store, r.SealAge, r.Logger = loadingStore(t), 0, slog.New(slog.NewTextHandler(&log, nil))
	r.topic.Produce(0, first, second)
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	r.sealer.pending = &r.pending
	r.sealer.run(ctx, r.shop, stop) // It wakes the ingester after its first attempt at a commit.
	if _, warning, _ := strings.Cut(log.String(), "level=WARN"); !strings.Contains(warning, r.Folder.URI("0-0-to-2-")) {
		t.Errorf("its log is %q", &log)
	}
}
