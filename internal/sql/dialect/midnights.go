package dialect

// This file is for local times that come twice, when clocks go back. PostgreSQL takes the later of the two.

// twoMidnightsSQL asks whether the moment before some midnight is already in its day.
const twoMidnightsSQL = `SELECT bool_or(date_trunc('day', midnight - INTERVAL 1 SECOND) = midnight)::VARCHAR
	FROM (SELECT day::TIMESTAMPTZ AS midnight FROM range(TIMESTAMP '1900-01-01', TIMESTAMP '2100-01-01', INTERVAL 1 DAY) days(day))`

// hasTwoMidnights reports whether any day in the connection's zone has.
func (r *rewriter) hasTwoMidnights() bool {
	zone, err := r.conn.Row(r.ctx, "SELECT current_setting('TimeZone')")
	if r.fail(err); err != nil || zone[0] == "UTC" {
		return false
	}
	has, known := r.midnights.Get(zone[0])
	if !known {
		row, err := r.conn.Row(r.ctx, twoMidnightsSQL)
		if r.fail(err); err != nil {
			return false
		}
		has = row[0] == "true"
		r.midnights.Add(zone[0], has)
	}
	return has
}

// keptWhole is for a side of a comparison. DuckDB would turn date_trunc('day', t) = x into a range of t, which begins at a day's second midnight.
// That range skips rows unread, so it stays in any zone where it is right.
func (r *rewriter) keptWhole(v value) value {
	if v.node.Function() != "date_trunc" || !v.is(instant) || !r.hasTwoMidnights() {
		return v
	}
	return r.sql("coalesce($1, NULL)", v).as(v.kind())
}

// checkedStep returns that of a series of instants. By days or months, DuckDB keeps the earlier of two equal local times.
func (c *call) checkedStep(from, to, step value) value {
	step = c.to(intervalKind, step)
	if c.isConstant(step.node) {
		if f, ok := c.fieldsOf(step); ok && f[0] == 0 && f[1] == 0 {
			return step
		}
	}
	if awaitsValue(from) || awaitsValue(to) || awaitsValue(step) {
		return step
	}
	earlier := c.sql(`(`+monthsSQL+` <> 0 OR `+daysSQL+` <> 0) AND
		list_contains(list_transform(generate_series($2, $3, $1)[2:], lambda "its time": "its time"::TIMESTAMP::TIMESTAMPTZ <> "its time"), true)`, step, from, to)
	return c.unless(earlier, "a series of days or months that meets a local time which comes twice", "make a series of timestamps, and cast each to timestamptz", step)
}
