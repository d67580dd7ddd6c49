package ingest

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
)

// recordOf has some fields, whose names follow a format.
func recordOf(format string, from, to int) string {
	var fields []string
	for i := from; i < to; i++ {
		fields = append(fields, fmt.Sprintf(`"`+format+`":"x"`, i))
	}
	return "{" + strings.Join(fields, ",") + "}"
}

func TestARecordWhoseFieldsCannotBeColumnsIsSetAside(t *testing.T) {
	for name, bad := range map[string]string{"long names": recordOf("%0200d", 0, 300), "a plan's name": `{"Tidemark:source":1}`} {
		r := newReadRig(t)
		r.table.settings[settingBad] = setAside
		r.topic.Produce(0, bad, first)
		if r.settle(); r.sealer.spool.next.Offset != 4 || r.sealer.spool.setAside != 1 {
			t.Errorf("with %s it has set aside %d, and says %+v", name, r.sealer.spool.setAside, r.sealer.report())
		}
	}
}

func TestAWideTablesFileHasRowGroupsThatFitInMemory(t *testing.T) {
	const rows, fields = 20_000, 490
	r := newEmptyRig(t)
	values := []string{recordOf("f%d", 0, fields)}
	for len(values) < rows {
		values = append(values, `{}`)
	}
	r.topic.Produce(0, values...)
	r.settle()
	file := r.seal()[0]
	testkit.Check(r.shop.with(r.ctx, func(conn *duck.Conn) error {
		if got, err := conn.Row(r.ctx, "SELECT num_rows::VARCHAR, num_row_groups::VARCHAR FROM parquet_file_metadata("+file+")"); fmt.Sprint(got) != "[20000 2]" {
			t.Errorf("its rows and groups are %v, %v", got, err)
		}
		return nil
	}))
}

func TestDoubleIsRefusedForAColumnThatHasSealedALargeInteger(t *testing.T) {
	r := newEmptyRig(t)
	r.topic.Produce(0, `{"x":9007199254740993}`)
	r.settle()
	r.seal()
	r.table.segments, r.Types = 2, []duck.Column{{Name: "x", Type: "DOUBLE"}}
	if err := r.propose(r.ctx); !errors.As(err, new(mistake)) {
		t.Errorf("it proposes %+v, %v", r.pending.Load(), err)
	}
}

func TestTheFileOfATablesColumnsIsSavedAgainOnceItHasGone(t *testing.T) {
	r := newReadRig(t)
	rule := r.table.growing[0].Rule
	testkit.Check(os.Remove(rule.Columns))
	testkit.Check(r.inspect(r.ctx))
	if _, err := rule.ReadColumns(r.ctx); err != nil {
		t.Error(err)
	}
}

func TestFieldsThatDifferOnlyInCaseAreBothRead(t *testing.T) {
	r := newEmptyRig(t)
	r.topic.Produce(0, `{"t":7,"T":8}`)
	r.settle()
	described := testkit.Must(schema.Of(r.table.settings))
	testkit.KnownBug(t, "a record with two fields that differ only in case is no row", len(described.Columns) != len(kafka.OwnColumns)+2)
}
