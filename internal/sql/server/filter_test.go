package server

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func orderOfTenant7(value, kind string) order.Order {
	o := orderOf(value, kind)
	o.Share.Columns = append(o.Share.Columns, duck.Column{Name: "tenant", Type: "BIGINT"})
	o.Filter = order.Filter{"tenant": {"7"}}
	return o
}

// A hybrid table has its live half's types, whatever its history's folders hold.
func TestAFolderDoesNotBecomeAnotherTenants(t *testing.T) {
	r := newRig(t)
	for i, c := range [][2]string{{"7", "1"}, {"8", "0"}, {"007", "0"}, {"6.9", "0"}, {"0x7", "0"}} {
		id := uint64(i + 1)
		testkit.Check(r.loadNamed("tenant="+c[0]+"/a.parquet", id, 1, r.parquet("SELECT 1 AS x")))
		got, _, err := r.send(orderOfTenant7("count(*)", "INTEGER"), dataserver.Request{IDs: []uint64{id}})
		if got != c[1] || err != nil {
			t.Errorf("tenant=%s: got %q, %v", c[0], got, err)
		}
	}
}

func TestAHiddenRowFailsNoStatement(t *testing.T) {
	r := newRig(t)
	for i, tenant := range []string{"7::BIGINT", "7::INTEGER"} {
		id := uint64(i + 1)
		testkit.Check(r.loadFile(id, 3, r.parquet("FROM (VALUES ("+tenant+", 5), (8, 9007199254740993), (8, NULL)) v(tenant, x)")))
		widened, half := orderOfTenant7("sum(x)::INT", "DOUBLE"), orderOfTenant7("sum(coalesce(x, 1))", "BIGINT")
		half.Share.Time, half.Share.Unit, half.End = "x", schema.Milliseconds, placement.NoEnd
		for end, o := range map[int64]order.Order{0: widened, 9: half} {
			request := dataserver.Request{IDs: []uint64{id}, End: end}
			if got, _, err := r.send(o, request); got != "5" {
				t.Errorf("%s: got %q, %v", tenant, got, err)
			}
			o.Filter = nil
			if got, _, err := r.send(o, request); !isRejection(err) {
				t.Errorf("%s, with no filter: got %q, %v", tenant, got, err)
			}
		}
	}
}

func TestAValueThatCannotBeConvertedFailsOnlyATenantWhoseItMayBe(t *testing.T) {
	r := newRig(t)
	for i, c := range []struct{ stored, wanted, shown, want string }{
		{"['7', '7', 'demo', '07']", "BIGINT", "7", "2"},
		{"['7', 'demo']", "BIGINT", "demo", refused},
		{"[7, 7.25, 'nan'::DOUBLE]::DOUBLE[]", "BIGINT", "7", "1"},
		{"[7, 1e12]::BIGINT[]", "INTEGER", "7", "1"},
		{"[0, 1, 2]", "BOOLEAN", "true", "1"},
		{"[7.5, 8]::DOUBLE[]", "VARCHAR", "7.5", "1"},
		{"[7.5, 8]::DOUBLE[]", "VARCHAR", "8", refused},
	} {
		id := uint64(i + 1)
		testkit.Check(r.loadFile(id, int64(strings.Count(c.stored, ",")+1), r.parquet("SELECT 1 AS x, unnest("+c.stored+") AS tenant")))
		o := orderOfTenant7("count(*)", "INTEGER")
		o.Share.Columns[len(o.Share.Columns)-1].Type, o.Share.Unlike, o.Filter = c.wanted, []string{"tenant"}, order.Filter{"tenant": {c.shown}}
		if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{id}}); got != c.want || isRejection(err) != (c.want == refused) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}
