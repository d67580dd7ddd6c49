package gateway

// This file fills the parts that may be too large for one answer of the router's. It leaves out what rows it can, by
// rounds and sieves, and streams the rest into DuckDB. So the only limit on a part is the gateway's memory.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// sizes say when a part is worth more than one plain request. None of them changes an answer. See journal/large-statements.md.
type sizes struct {
	// A part that reads manyRows is filled in rounds, or sieved, with no plain try first.
	manyRows int64
	// A statement whose selections have up to fewRows is answered from those, with no parts.
	fewRows int64
	// A statement whose parts have sent manyBytes is finished on all cores.
	manyBytes           int
	leaders, candidates int64
	// A scan of manyRows that servers declined is not sent again for declineLasts. They may only have been short of memory.
	declineLasts time.Duration
}

var defaultSizes = sizes{manyRows: 1 << 20, fewRows: 1 << 17, manyBytes: 8 << 20, leaders: 8 << 10, candidates: 8 << 10, declineLasts: time.Minute}

// sieveRoom leaves some of a request for the table's columns and the token's filter.
const sieveRoom = datawire.MaxPayload * 5 / 8

func (a *attempt) hidesRows(table *split.Table) bool {
	filter, given := a.filterOf(table.Name)
	return !given || len(filter) > 0
}

// rowsIn returns how many rows the segments in a part's range have, which may be more than it reads. It is 0 for a client
// that sees only some rows, since the way in which its statement runs must not depend on the others.
func (a *attempt) rowsIn(part *split.Part) (rows int64) {
	if a.hidesRows(part.Table) {
		return 0
	}
	history, live, _ := plan.HalvesOf(a.snapshot.Table(part.Table.Name).Settings())
	for _, name := range []string{part.Table.Name, history, live} {
		for segment := range a.snapshot.Table(name).Select(placement.Filter{Start: part.Start, End: part.End}) {
			rows += segment.Rows
		}
	}
	return rows
}

// fillLarge fills the parts, the small ones together and then the large ones in turn, so that each can sieve the next.
func (a *attempt) fillLarge(ctx context.Context, conn *duck.Conn, parts []*split.Part) error {
	if err := a.checkFit(parts); err != nil {
		return err
	}
	rows, joinsLarge := map[*split.Part]int64{}, false
	for _, part := range parts {
		if part.HasTop() || part.Matches() != nil || part.HasEveryRow() {
			rows[part] = a.rowsIn(part)
			joinsLarge = joinsLarge || part.Matches() != nil && rows[part] >= a.sizes.manyRows
		}
	}
	var plain, inTurn []*split.Part
	for _, part := range parts {
		// A small table between two others passes a sieve on, as from regions through suppliers to sales.
		if rows[part] >= a.sizes.manyRows || joinsLarge && part.Matches() != nil {
			inTurn = append(inTurn, part)
		} else {
			plain = append(plain, part)
		}
	}
	if err := a.gather(ctx, conn, plain); err != nil {
		return err
	}
	return a.fillInTurn(ctx, conn, inTurn, rows)
}

// fillInTurn takes the smallest part first. One that would send all of a large table waits for as long as another might sieve it.
func (a *attempt) fillInTurn(ctx context.Context, conn *duck.Conn, left []*split.Part, rows map[*split.Part]int64) error {
	slices.SortStableFunc(left, func(x, y *split.Part) int { return cmp.Compare(rows[x], rows[y]) })
	isFilled := func(part *split.Part) bool { return !slices.Contains(left, part) }
	narrowed := map[*split.Part]bool{}
	lacksRows := func(part *split.Part) bool {
		return isFilled(part) && (!part.HasEveryRow() || narrowed[part] || a.hidesRows(part.Table))
	}
	isNarrowed := func(part *split.Part) bool { return slices.ContainsFunc(part.Matches(), lacksRows) }
	for len(left) > 0 {
		at := max(0, slices.IndexFunc(left, func(part *split.Part) bool {
			return rows[part] < a.sizes.manyRows || !part.HasEveryRow() || isNarrowed(part)
		}))
		part := left[at]
		narrowed[part] = isNarrowed(part)
		sent, err := part.Sieved(ctx, conn, isFilled, sieveRoom-len(part.SQL))
		if err != nil {
			return err
		}
		sent.Long = !narrowed[part] && part.LeastWidth()*rows[part] > datawire.MaxResult/2
		if err := a.fillInRounds(ctx, conn, sent, a.gatherOne); err != nil {
			return err
		}
		left = slices.Delete(left, at, at+1)
	}
	return nil
}

// checkFit refuses, before any server is asked, parts that are sure to send more than the gateway can hold.
func (a *attempt) checkFit(parts []*split.Part) error {
	var least int64
	for _, part := range parts {
		_, _, hybrid := plan.HalvesOf(a.snapshot.Table(part.Table.Name).Settings()) // Its halves may overlap.
		if width := part.LeastWidth(); width > 0 && !hybrid && part.Matches() == nil {
			least += width * a.rowsIn(part)
		}
	}
	if least <= a.cfg.Memory {
		return nil
	}
	return &Refusal{Reason: TooLarge, Message: fmt.Sprintf("the statement needs at least %s of rows in the gateway, which is over its --memory; read fewer rows or columns, such as with a narrower range", humanize.IBytes(uint64(least)))}
}

type filler func(context.Context, *duck.Conn, *split.Part) error

// fillInRounds leaves a part to whole if it has no top, or the rounds cannot find that.
func (a *attempt) fillInRounds(ctx context.Context, conn *duck.Conn, part *split.Part, whole filler) error {
	if !part.HasTop() {
		return whole(ctx, conn, part)
	}
	before := a.answer
	rounds := split.Rounds{Leaders: a.sizes.leaders, Candidates: a.sizes.candidates, Gather: func(round *split.Part) error {
		a.answer = before // Each round reads the same segments, which count once.
		return a.gatherOne(ctx, conn, round)
	}}
	if filled, err := rounds.Fill(ctx, conn, part); filled || err != nil {
		return err
	}
	a.answer = before
	return whole(ctx, conn, part)
}

func (a *attempt) gatherOne(ctx context.Context, conn *duck.Conn, part *split.Part) error {
	if !part.Long {
		answer, err := a.send(ctx, part)
		if err == nil {
			return a.take(ctx, conn, part, answer)
		} else if !isTooLong(part, err) {
			return err
		}
	}
	return a.pour(ctx, conn, part)
}

// isTooLong reports whether a part that was refused could be poured. A stream asks for a few segments at a time, so it needs less of a server too.
func isTooLong(part *split.Part, err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return refused && part.Into != "" && (refusal.Reason == TooLarge || refusal.Reason == Rejected && strings.Contains(refusal.Message, order.Greedy))
}

// pour streams a part's rows into its table.
func (a *attempt) pour(ctx context.Context, conn *duck.Conn, part *split.Part) error {
	var waiting [][]byte
	var size int
	flush := func() error {
		results := waiting
		a.received, waiting, size = a.received+size, nil, 0
		return part.Fill(ctx, conn, results...)
	}
	read := func(result io.Reader) error {
		warn := func(warnings []string) error {
			a.answer.warn(warnings)
			return nil
		}
		err := order.ReadStreamed(result, warn, func(rows []byte) error {
			if waiting, size = append(waiting, rows), size+len(rows); size < fillBytes {
				return nil
			}
			return flush()
		})
		if err != nil && !errors.Is(err, client.ErrBrokenOff) {
			return refusalOf(err)
		}
		return err
	}
	ask := func(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
		waiting, size = nil, 0 // Rows may have come from an earlier try.
		if err := conn.Exec(ctx, "DELETE FROM "+duck.Name(part.Into)); err != nil {
			return client.Answer{}, refusalOf(err)
		}
		deadline, _ := ctx.Deadline()
		q.TimeoutMS = routerTimeout(time.Until(deadline))
		return a.toRouter.StreamVersion(ctx, q, read)
	}
	verdict, err := a.sendBy(ctx, part, nil, func(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
		verdict, err := ask(ctx, q)
		// A router cannot take back half of a failed server's result, but the table can be emptied.
		if errors.Is(err, client.ErrBrokenOff) && verdict.Reason == Incomplete {
			return ask(ctx, q)
		}
		return verdict, err
	})
	if err != nil {
		return err
	}
	a.answer.count(verdict, a.Grant)
	return flush()
}
