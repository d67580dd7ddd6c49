package split_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// plan leaves the parts empty, and calls gathering where it would fill them.
func (r *rig) plan(ctx context.Context, sql string, gathering func()) error {
	conn := r.connect(r.last, "")
	defer conn.Close()
	_, err := split.New(ctx, conn, r.functions, split.Statement{SQL: sql, Find: r.find, Gather: func([]*split.Part) error {
		gathering()
		return nil
	}})
	return err
}

// countdown ends once it has been looked at so many times.
type countdown struct {
	context.Context
	cancel func()
	left   int
}

func (c *countdown) Err() error {
	if c.left--; c.left == 0 {
		c.cancel()
	}
	return c.Context.Err()
}

func TestPlanningLooksAtItsContextForEachSelect(t *testing.T) {
	r, ctx := eventsRig(t, 1), &countdown{Context: t.Context()}
	const selects = 200 // None needs a call to DuckDB.
	testkit.Check(r.plan(ctx, "WITH a AS (SELECT 1) SELECT 0"+strings.Repeat(", (FROM a) AS x", selects), func() {}))
	if looks := -ctx.left; looks < selects {
		t.Errorf("it looked %d times", looks)
	}
}

func TestPlanningMayBeStoppedAnywhere(t *testing.T) {
	r := eventsRig(t, 1)
	const sql = "WITH a AS (SELECT max(ms) m FROM events) SELECT count(*) FROM events, a WHERE ms < (FROM a)"
	for looks := 1; ; looks += 1 + looks/30 {
		ctx, cancel := context.WithCancel(t.Context())
		counted := &countdown{ctx, cancel, looks}
		err := r.plan(counted, sql, func() {})
		if cancel(); counted.left > 0 {
			testkit.Check(err)
			return
		}
		if !errors.Is(err, context.Canceled) {
			t.Errorf("after %d looks: %v", looks, err)
		}
	}
}

func TestWithQueriesCountOverTheWholeStatement(t *testing.T) {
	sql := "WITH a AS (SELECT '" + strings.Repeat("x", 200<<10) + "' AS x) SELECT 1" + strings.Repeat(" UNION ALL SELECT 1 FROM a, a b, a c, a d, a e, a f", 30)
	if err := eventsRig(t, 1).plan(t.Context(), sql, func() {}); !errors.Is(err, syntax.ErrSize) {
		t.Errorf("got %v", err)
	}
}

func TestNestedSubqueriesHoldOneCopyOfWhatIsInThem(t *testing.T) {
	r := eventsRig(t, 1)
	held := func(depth int) (most uint64) {
		inner := "SELECT max(ms) FROM events WHERE ms IN (1" + strings.Repeat(",1", 500) + ") AND page <> '" + strings.Repeat("x", 50<<10) + "'"
		testkit.Check(r.plan(t.Context(), strings.Repeat("SELECT 1 WHERE 1 <= (", depth)+inner+strings.Repeat(")", depth), func() {
			most = max(most, testkit.Held())
		}))
		return most
	}
	if shallow, deep := held(1), held(20); deep > shallow+4<<20 {
		t.Errorf("one level holds %d KiB, and twenty hold %d KiB", shallow>>10, deep>>10)
	}
}

func TestAParameterIsCountedBeforeItIsCopied(t *testing.T) {
	r := newRig(t, nil)
	conn := r.connect(r.last, "")
	defer conn.Close()
	query := testkit.Must(syntax.Parse(t.Context(), conn, "SELECT 1"+strings.Repeat(", 1 = ANY($1)", 300)))
	list := syntax.Call("list_value", slices.Repeat([]syntax.Node{syntax.Integer(1)}, 20000)...)
	var err error
	if spent := testkit.Allocated(func() { _, err = syntax.Fill(query, []syntax.Node{list}) }); !errors.Is(err, syntax.ErrSize) || spent > 64<<20 {
		t.Errorf("got %v for %d MiB", err, spent>>20)
	}
}
