# A subquery's date was compared with an instant as in UTC

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** In New York, `tz = $1` with a date found the row of local midnight. `tz = ANY($1::date[])` and `tz IN (SELECT …)` found that of UTC's.

**Cause.** DuckDB 2.0.1 converts the subquery's side with a default cast, which knows no zone. Its plan says `is_default_cast`. One DuckDB is as wrong, so no comparison with it could show this.

**Fix.** Outside UTC, if the plan has such a cast, the subquery's column gets a written one. To turn arrays into `IN` would have left out `>`, `ALL` and true subqueries.
Either side may use outer columns, so their types come from a second plan, with a struct of both in each comparison's place. A third shows that no such cast is left.

**Test.** `TestASubquerysDateIsComparedWithAnInstantInTheQuerysZone` and `TestADateInsideASubquerysValueIsNotTakenForUTC`.

**Cost.** The answer is now PostgreSQL's, and not one DuckDB's. A date inside the subquery's list or struct is refused until it has a cast.
Outside UTC each such subquery is bound once more. If it may give dates, a plan is made, and a statement whose plan DuckDB cannot show is refused.
