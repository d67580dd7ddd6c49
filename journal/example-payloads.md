# The SQLite example takes no SELECT

**The problem.** The example ran the client's SELECT on each server's rows. An average, a distinct count, a `LIMIT` or `HAVING` on groups, and a subquery then came back complete and wrong.
On the DuckDB example, which did the same, a distinct count was 684 for 228, and seven totals of a top ten were wrong. A `NOCASE` column made one group on each server, and two in the merge.

| Option | Result |
| --- | --- |
| Warn in the manual | It did, and nothing refused such a query. |
| Refuse a list of constructs | Whatever the list forgets is a wrong answer. The checks for aliases and `*` had already taken 60 lines and several fixes. |
| Parse and split the SQL | That is a SQL gateway, and no short example. The engine does not even see the `merge`. |
| Take the merge's own words: a filter, groups, sums, minima and maxima, or sorted rows | Nothing else can be said. Chosen. |

Bare columns could not express the recipes for percentiles and distinct counts, so each term is a SQL expression. The engine adds it to its table as a generated column.
SQLite allows only a deterministic function of one row there, so its own parser refuses subqueries, aggregates, windows, row numbers, chance, the clock and the local zone.
No alias is in scope and there is no `*`, so the old checks went. Groups, minima, maxima and orders must have the binary collation. A filter may use any.

There is no `count`. With every segment pruned, the merge gives null, which is wrong for a count and right for a sum of ones.

The same reading found two more. The percentile recipe counted negative values as zeros, and now has a sign. The pageviews broker accepted `keys`, `payload` and `merge` and ignored them, and now refuses them.

**Not checked.** A `merge` that differs from the payload, such as the maximum of sums, still gets what it asks for.

**Tests.** `TestTheSQLiteExampleRefusesWhatWouldDependOnWhereRowsAre`, `TestTheSQLiteExampleComparesTextOnlyAsTheMergeDoes` and `TestTheManualsRecipesAgreeWithOneDatabase`, in `test/engine`.

## What an independent test found

A model sent 700 random payloads through a router to three engines, and compared each answer with one database's. The columns had nulls, mixed types and `NOCASE` text. 624 answers were right, 76 were refused and none was wrong.

Reading found two gaps, which are now refusals. An apostrophe in a comment hid double quotes from their check, so a misspelt name was read as text. An `order` with a column twice took its last direction.
