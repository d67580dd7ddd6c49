package split

// This file fills a part with only those of its groups that can matter, when there are too many to send.
//
//	leaders     Each share sends its best groups. If none had more, that is the whole part.
//	            Otherwise a share's lowest score, its cut, bounds each group that it left out.
//	candidates  The groups with the highest bounds are asked for whole, by their hashes, unless every share has sent them already.
//	proof       The answer stands if its lowest score reaches the bound on every other group.
//	census      If the cuts were too high for that, each share sends every group's hash and score, and the two steps are repeated.
//
// A round's bounds hold however its segments were shared out, so the next may be on other servers.
// Groups with one hash share a bound and are fetched together, so a collision costs only time.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Rounds is a way to fill a part that has a top.
type Rounds struct {
	// Leaders is how many groups each share sends in the first round, beyond those that are wanted.
	Leaders int64
	// Candidates is the most hashes that a round asks for, beyond those that are wanted.
	Candidates int64
	// Gather is a [Statement.Gather] for one round.
	Gather func(round *Part) error
}

// HasTop reports whether [Rounds.Fill] may be able to leave out some of the part's groups.
// A version does not fix a stream's rows, so two rounds could see different ones. A kept plan's table may have gained a stream.
func (part *Part) HasTop() bool { return part.top != nil && len(part.Table.Streams) == 0 }

// hugeScore stands for any that is as high, so no bound that reaches it holds. Far more than all shares' fit in 63 bits.
const hugeScore = 1 << 44

var (
	hashName, boundName = duck.Name(own + "hash"), duck.Name(own + "bound")
	cutName, headName   = duck.Name(own + "cut"), duck.Name(own + "head")
)

// contest is the rounds of one part.
type contest struct {
	Rounds
	*top
	ctx  context.Context
	conn *duck.Conn
	part *Part
	// scored is SQL for the part's columns, and then each group's keys, its hash, and its score as a whole number of 0 or more.
	scored, columns string
	// allKeys names the keys if they tell every group apart.
	allKeys string
	// knowsAll says that the leaders were every group, so a census would add nothing.
	knowsAll bool
}

// Fill reports whether it has filled the part's table. If not, that is empty, and the part must be gathered whole.
func (r Rounds) Fill(ctx context.Context, conn *duck.Conn, part *Part) (filled bool, _ error) {
	c := &contest{Rounds: r, top: part.top, ctx: ctx, conn: conn, part: part}
	if ok, err := c.prepare(); !ok {
		return false, err
	}
	for _, round := range []func(table string) (bool, error){c.fromLeaders, c.fromCensus} {
		table := part.Into + " round"
		filled, err := round(table)
		if err == nil {
			err = conn.Exec(ctx, "DROP TABLE "+duck.Name(table))
		}
		if filled || err != nil || c.knowsAll {
			return filled, err
		}
	}
	return false, nil
}

// prepare reports whether the keys and the score bind, with types whose hashes and sums are exact.
func (c *contest) prepare() (bool, error) {
	sql, err := syntax.Print(c.ctx, c.conn, c.query)
	if err != nil {
		return false, err
	}
	columns, err := c.conn.Describe(c.ctx, c.part.with(sql, "").onNoRows())
	if fault, ok := errors.AsType[*duck.Error](err); ok && fault.BlamesStatement() {
		return false, nil
	} else if err != nil {
		return false, err
	}
	sent := len(columns) - c.keys - 1
	keys, score := columns[sent:len(columns)-1], columns[len(columns)-1]
	keys = slices.DeleteFunc(slices.Clone(keys), func(key duck.Column) bool { return !survivesAsText(key.Type) })
	if len(keys) == 0 || !schema.IsInteger(score.Type) && score.Type != "HUGEINT" && !strings.HasPrefix(score.Type, "DECIMAL") {
		return false, nil
	}
	rounded := duck.Name(score.Name)
	if strings.HasPrefix(score.Type, "DECIMAL") {
		rounded = "ceil(" + rounded + ")"
	}
	c.columns = namesOf(columns[:sent])
	if c.keysAreAll && len(keys) == c.keys {
		c.allKeys = namesOf(keys)
	}
	c.scored = fmt.Sprintf("SELECT %s, %s, hash(%[2]s) AS %s, least(greatest(%s, 0), %d)::BIGINT AS %s FROM (%s)",
		c.columns, namesOf(keys), hashName, rounded, hugeScore, boundName, sql)
	return true, nil
}

func namesOf(columns []duck.Column) string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = duck.Name(column.Name)
	}
	return strings.Join(names, ", ")
}

// with returns a part that reads the same segments.
func (part *Part) with(sql, into string) *Part {
	other := *part
	other.SQL, other.Into, other.top, other.whole = sql, into, nil, nil
	return &other
}

// gatherNew gathers a round into a new table.
func (c *contest) gatherNew(round *Part) error {
	if err := c.conn.Exec(c.ctx, "CREATE TEMP TABLE "+duck.Name(round.Into)+" AS "+round.onNoRows()); err != nil {
		return err
	}
	return c.Gather(round)
}

// survey is a round that bounds every group's score.
type survey struct {
	table string
	// cutShares counts those that left groups out, and cuts adds up their cuts.
	cutShares, cuts int64
	// hasRows says that it has the part's columns too.
	hasRows, isCensus bool
}

func (c *contest) fromLeaders(table string) (bool, error) {
	// The leaders' lists could be most of the table's values, so those wait for the candidates.
	s, columns := survey{table: duck.Name(table), hasRows: !c.hasLists}, "*"
	if !s.hasRows {
		columns = hashName + ", " + boundName
	}
	// The cut is NULL for a share that sent all of its groups.
	sql := fmt.Sprintf("SELECT *, CASE WHEN count(*) OVER () = %d THEN min(%s) OVER () END AS %s, row_number() OVER () = 1 AS %s FROM (SELECT %s FROM (%s) ORDER BY %[2]s DESC LIMIT %[1]d)",
		c.Leaders+c.best, boundName, cutName, headName, columns, c.scored)
	if err := c.gatherNew(c.part.with(sql, table)); err != nil {
		return false, err
	}
	row, err := c.conn.Row(c.ctx, fmt.Sprintf("SELECT count(%s) || ' ' || coalesce(sum(%[1]s), 0) FROM %s WHERE %s", cutName, s.table, headName))
	if err != nil {
		return false, err
	}
	if _, err := fmt.Sscan(row[0], &s.cutShares, &s.cuts); err != nil {
		return false, err
	}
	if s.cutShares == 0 && s.hasRows {
		return true, c.adopt(s, "true")
	}
	c.knowsAll = s.cutShares == 0
	return c.decide(s)
}

// adopt fills the part's table with some of a survey's rows.
func (c *contest) adopt(s survey, condition string) error {
	return c.conn.Exec(c.ctx, fmt.Sprintf("INSERT INTO %s SELECT %s FROM %s WHERE %s", duck.Name(c.part.Into), c.columns, s.table, condition))
}

func (c *contest) fromCensus(table string) (bool, error) {
	round := c.part.with(fmt.Sprintf("SELECT %s, %s FROM (%s)", hashName, boundName, c.scored), table)
	round.Long = true
	if err := c.gatherNew(round); err != nil {
		return false, err
	}
	return c.decide(survey{table: duck.Name(table), isCensus: true})
}

// entry is what a survey knows of the groups with one hash.
type entry struct {
	hash string
	// seen adds up the scores that were sent. None of the groups' own is above most.
	seen, most int64
}

// rank returns the entries with the highest bounds, in order.
func (c *contest) rank(s survey, limit int64) (entries []entry, _ error) {
	// A group's bound is each share's cut, and what more than that the shares which sent it had.
	sums := fmt.Sprintf("sum(%s) AS seen, seen AS excess", boundName)
	if s.cutShares > 0 {
		sums = fmt.Sprintf("sum(%s) AS seen, sum(%[1]s - coalesce(%s, 0)) AS excess", boundName, cutName)
	}
	sql := fmt.Sprintf("SELECT h::VARCHAR, seen::VARCHAR, excess::VARCHAR FROM (SELECT %s AS h, %s FROM %s GROUP BY h ORDER BY excess DESC LIMIT %d) t ORDER BY t.excess DESC",
		hashName, sums, s.table, limit)
	read := func() error {
		return c.conn.Texts(c.ctx, sql, nil, func(row []*string) error {
			seen, err := strconv.ParseInt(*row[1], 10, 64)
			excess, other := strconv.ParseInt(*row[2], 10, 64)
			entries = append(entries, entry{*row[0], seen, s.cuts + excess})
			return errors.Join(err, other)
		})
	}
	if s.isCensus {
		err := c.conn.OnAllCores(c.ctx, read)
		return entries, err
	}
	err := read()
	return entries, err
}

// decide fetches a survey's candidates, and reports whether they are proven to be enough.
func (c *contest) decide(s survey) (proven bool, _ error) {
	most := c.Candidates + c.best
	entries, err := c.rank(s, most+1)
	if err != nil || len(entries) == 0 || entries[0].most >= hugeScore {
		return err == nil && len(entries) == 0, err
	}
	likely := c.likelyScore(entries)
	// A count of distinct values may be far below what was seen, and HAVING may drop a leader, so some more are taken.
	taken := min(len(entries), int(min(most, 3*c.best)))
	for taken < min(len(entries), int(most)) && !c.beats(likely, entries[taken].most) {
		taken++
	}
	var rest *int64 // It bounds each group that is not taken, if there may be any.
	if taken < len(entries) {
		rest = &entries[taken].most
	} else if s.cutShares > 0 {
		rest = &s.cuts
	}
	if rest != nil && !c.beats(likely, *rest) {
		return false, nil
	}
	if err := c.fetch(s, entries[:taken]); err != nil {
		return false, err
	}
	c.part.partial = true
	if rest == nil || c.best == 0 {
		return true, nil
	}
	if proven, err = c.prove(*rest); proven || err != nil {
		return proven, err
	}
	c.part.partial = false
	return false, c.conn.Exec(c.ctx, "DELETE FROM "+duck.Name(c.part.Into))
}

// likelyScore returns the floor, or else a guess at the score of the last wanted group, which only [contest.prove] relies on.
func (c *contest) likelyScore(entries []entry) int64 {
	if c.best == 0 {
		return c.floor
	}
	seen := make([]int64, len(entries))
	for i, e := range entries {
		seen[i] = e.seen
	}
	slices.Sort(seen)
	return seen[max(0, len(seen)-int(c.best))]
}

// beats reports whether a wanted score leaves no place for a group whose own is at most a bound.
func (c *contest) beats(score, bound int64) bool {
	return score > bound || score == bound && c.best > 0 && !c.tiesMatter
}

// fetch fills the part's table with every share's rows for some hashes. DuckDB moves the test ahead of the grouping.
func (c *contest) fetch(s survey, entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	hashes := make([]string, len(entries))
	for i, e := range entries {
		hashes[i] = e.hash
	}
	if s.hasRows && c.allKeys != "" {
		// One text is bound far sooner than thousands, but only a list of constants is moved.
		wanted := fmt.Sprintf("%s IN (SELECT unnest('[%s]'::UBIGINT[]))", hashName, strings.Join(hashes, ","))
		row, err := c.conn.Row(c.ctx, fmt.Sprintf("SELECT bool_and(n = %d)::VARCHAR FROM (SELECT count(%s) AS n FROM %s WHERE %s GROUP BY %s)", s.cutShares, cutName, s.table, wanted, c.allKeys))
		if err != nil {
			return err
		} else if row[0] == "true" {
			return c.adopt(s, wanted)
		}
	}
	// They are quoted, since a number past 63 bits would make DuckDB compare in 128.
	sql := fmt.Sprintf("SELECT %s FROM (%s) WHERE %s IN ('%s')", c.columns, c.scored, hashName, strings.Join(hashes, "', '"))
	return c.Gather(c.part.with(sql, c.part.Into))
}

// prove reports whether the part's table gives as many groups as are wanted, each of which beats a bound.
func (c *contest) prove(bound int64) (bool, error) {
	winners, err := syntax.Print(c.ctx, c.conn, c.winners)
	if err != nil {
		return false, err
	}
	beats := ">="
	if c.tiesMatter {
		beats = ">"
	}
	row, err := c.conn.Row(c.ctx, fmt.Sprintf("SELECT (count(*) = %d)::VARCHAR FROM (%s) WHERE %s %s %d", c.best, winners, duck.Name(scoreColumn), beats, bound))
	return err == nil && row[0] == "true", err
}
