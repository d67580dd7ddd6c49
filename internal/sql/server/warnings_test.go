package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/testkit"
)

func (r *rig) warningsIn(o order.Order) string {
	result := testkit.Must(r.result(o, dataserver.Request{IDs: []uint64{1}}))
	return strings.Join(testkit.Must(order.ParseResult(result.Body())).Warnings, "\n")
}

// awaitWarning waits until both a client and the store are told something of segment 1, or with no text until neither is.
func (r *rig) awaitWarning(text string) {
	r.t.Helper()
	clustertest.Eventually(r.t, clustertest.Patience, func() error {
		if text == "" {
			r.touch()
		}
		for _, got := range []string{r.warningsIn(orderOf("count(*)", "BIGINT")), r.Warnings()[1]} {
			if !strings.Contains(got, text) || text == "" && got != "" {
				return fmt.Errorf("the warning is %q, want %q", got, text)
			}
		}
		return nil
	})
}

func TestARowWithANewFieldCountsAndTheFieldIsReported(t *testing.T) {
	r := newRig(t)
	r.append("s", header+`{"x":1,"nothing":null}`+"\n")
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	r.awaitWarning("")
	withCoupon := orderOf("count(coupon)", "BIGINT")
	withCoupon.Share.Columns = append(withCoupon.Share.Columns, duck.Column{Name: "COUPON", Type: "VARCHAR"})
	r.expect(0, withCoupon, "0")

	written := r.append("s", `{"coupon":{"a":["}"]},"x":2}`+"\n"+`{"x":3,"Coupon":"b"}`+"\n")
	for range 2 {
		r.expect(written, orderOf("sum(x)", "BIGINT"), "6")
		r.awaitWarning(`names ["coupon"]`)
		// The table has the column, as from another partition's file. NULL would be a wrong answer.
		_, _, err := r.send(withCoupon, dataserver.Request{IDs: []uint64{1}})
		says(t, err, "does not name it")
		count := orderOf("count(*)", "BIGINT")
		count.Share = withCoupon.Share
		r.expect(written, count, "3")
		r.restart()
		testkit.Check(r.loadSegment(growing(1, "s#0")))
	}
}

func TestWhateverStopsAStreamShowsAndARestartedServerAnswersAsBefore(t *testing.T) {
	var many strings.Builder
	for i := range 101 {
		fmt.Fprintf(&many, `{"f%d":1}`+"\n", i)
	}
	for cause, text := range map[string]string{
		"would change":              `{"x":0.4}` + "\n",
		"outside that type's range": `{"x":1e30}` + "\n",
		"a key of partition":        one,
		"not one JSON object":       "[]\n",
		`bare \r`:                   `{"x":2}` + "\r" + `{"x":4}` + "\r",
		"more follows":              `{"x":2}{"x":4}`,
		"only the first line":       header,
		"over 100 fields":           many.String(),
		"over the limit":            strings.Repeat("a", 4<<20),
	} {
		t.Run(cause, func(t *testing.T) {
			r, segment := newRig(t), growing(1, "s#0")
			segment.Partition, segment.Content = 0, "?key=x&scheme=modulo/2"
			r.append("s", header)
			testkit.Check(r.loadSegment(segment))
			r.expect(r.append("s", two), orderOf("list(x)", "BIGINT"), "[2]")
			written := r.append("s", text)
			r.awaitWarning(cause)
			before := r.replica(1)
			r.restart()
			testkit.Check(r.loadSegment(segment))
			r.awaitWarning(cause)
			r.touch()
			got, progress, err := r.send(orderOf("list(x)", "BIGINT"), dataserver.Request{IDs: []uint64{1}})
			if got != "[2]" || progress != before.progress || progress >= written || r.Progress()[1] != before.readAt {
				t.Errorf("got %q, %v, at %d; it had %+v", got, err, progress, before.growth)
			}
			segment.ID = 2
			says(t, r.loadSegment(segment), cause)
		})
	}
}

func TestAFileOfBareCarriageReturnsIsRefusedWithThatCause(t *testing.T) {
	r := newRig(t)
	r.append("s", strings.ReplaceAll(header+one, "\n", "\r"))
	says(t, r.loadSegment(growing(1, "s#0")), `bare \r`)
}

func TestASilentProducerShows(t *testing.T) {
	r := newRig(t)
	r.append("s", header+one)
	testkit.Check(os.Chtimes(filepath.Join(r.streams, "s"), time.Time{}, time.Date(2024, 3, 8, 10, 0, 0, 5e8, time.UTC)))
	testkit.Check(r.loadSegment(growing(1, "s#0")))
	r.awaitWarning("since 2024-03-08T10:00:00Z")
	r.awaitWarning("")
}

func TestAPollThatNeverEndsShows(t *testing.T) {
	hung := &replica{SegmentInfo: growing(1, "s#0"), growth: growth{readAt: 1000, progress: 1000}}
	if got := fmt.Sprint(hung.troubles()); !strings.Contains(got, "the end of its file since 1970-01-01T00:00:01Z") {
		t.Errorf("got %s", got)
	}
}

func TestAWarningQuotesNoRowToATenantAndIsNotSentToAnOldGateway(t *testing.T) {
	r, segment := newRig(t), growing(1, "s#0")
	segment.Name = "secret"
	r.append("s", header+`{"x":1,"secret":1}`+"\n")
	testkit.Check(r.loadSegment(segment))
	r.append("s", `{"x":1,"page":["secret"]}`+"\n")
	r.awaitWarning("stalled")
	o := orderOf("count(*)", "BIGINT")
	o.Filter = order.Filter{"x": {"2"}}
	if got := r.warningsIn(o); !strings.Contains(got, "stalled") || !strings.Contains(got, "fields") || strings.Contains(got, "secret") {
		t.Errorf("a tenant was told %q", got)
	}
	o.Terms = nil
	if body := testkit.Must(r.result(o, dataserver.Request{IDs: []uint64{1}})).Body(); body[0] != '"' {
		t.Errorf("an old gateway was sent %.40s", body)
	}
}
