# A wider scan, in both dialects

**Problem.** [The scan](narrow-scan.md) declined PostgreSQL's dialect, which is the default on that port. It also missed seven ordinary panels, which then reached 42 to 196 a second.
And a statement waited 2 to 6 s while a text column of millions of values was decoded.

[Performance](../docs/performance.md#sql-beside-other-systems) has the present figures.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| The dialect | Teach the scan PostgreSQL's rules | Not built. They would be written twice, and drift. |
| | Compile the tree that the dialect has rewritten | Chosen. A form that the scan does not know goes to DuckDB as it is. |
| Other expressions of rows | Work them out in Go | Only `CASE` as a filter, `ILIKE` and local times, since a token with a filter gets no formula. |
| | A *formula*: DuckDB works it out once for each piece, and the result is a column | Chosen. It then costs what a column does, with DuckDB's own values. |
| Other expressions of groups | Work them out in Go | Not built. Each of DuckDB's rules for decimals would need a copy. |
| | A *last step* in the gateway's DuckDB | Chosen. It adds 3 to 6 ms of CPU to a scan's 1. |
| Distinct counts and percentiles | Group by the value too | Not built. At some 100 ns a row at each end, it would take over the 4 ms allowed. |
| | A sorted bag of values for each group | Chosen. |
| A lookup join | Join on servers | Not built. Every server would need the small table. |
| | Group by the join's column, scan the small table too, and pair the groups | Chosen. It costs a second request, of about 0.2 ms. |
| Time zones | Go's rules | Not built. They are the machine's, and may differ from DuckDB's. |
| | Ask DuckDB once for a zone's offsets | Chosen. A time that clocks skip or repeat is declined. |

A formula is an index on an expression, and no cache of results: every statement still filters and totals its rows.

**A dialect rewrites by values too,** as with an interval or a backslash. So a test of a bare column is compiled as it was written, and takes only constants that mean the same in both dialects.
Any other literal is *pinned*: the shape serves only that value. Another value is learned when it comes a second time.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Bags: room made ahead, no branch on a value, and no second copy. Servers' time for 24,000 rows, distinct; percentile (`BenchmarkValues`, best of six) | 2.9; 1.6 ms | 0.83; 0.75 |
| `LIKE` tries only the texts of chosen rows. CPU of a panel on 20,000 URLs, in separate runs | 3.3 ms | 1.4 to 1.6 |
| A column's texts lie together, and are tried in order once a sixteenth have been. CPU of `LIKE` on 8 million rows with some 4 million texts, where f8c79249 takes 0.6 to 0.7 s | 3.1 to 3.7 s, perhaps with some decoding | 0.42 to 0.50 |

## Cold servers

A statement waits for up to 131,072 values to be decoded. Past that, the server decodes them meanwhile and says that it is cold.
On an idle machine that `LIKE` took 0.42, 0.40, 0.30, 0.35 and 0.85 s until it was scanned, against 0.28 to 0.43 in f8c79249.

At first a cold server sent the whole statement to DuckDB. A restart then made every statement that met it cost thirty times as much.
Now the gateway first asks again without that server. In `peers mixed --rows 3000000 --rate 300`, the p99 under faults went from 2,225 and 2,765 ms to 242 and 66.
Those are single runs at load averages of 160 to 210, so they show only the direction. The run on 100 million rows was not repeated.

## The blend

[Sixty kinds](../experiments/peers/blend.sql) were written down first, and every third was not run until the end. The model that widened the scan wrote them all, so that third was unrun, but not unknown.
Tuning was on seed 1. These are of seeds 2 and 3, on 6 million rows, at load averages of 140 to 200. Trust the CPU, which is the gateway's and the servers'.

| Part | Scanned | CPU in ms, over HTTP; in PostgreSQL's dialect | f8c79249, over HTTP | A second, over HTTP | f8c79249 |
| --- | --- | --- | --- | --- | --- |
| 40 kinds that were run | 39 | 2.7 to 3.3; 3.1 to 3.9 | 88 | 246 to 1,158 | 36 |
| 20 that were held out | 19 | 7.7 to 9.0; 8.0 to 10.2 | 102 | 101 to 607 | 23 |

So over HTTP a query takes a 26th of the CPU or less on the first part, and an 11th or less on the second. In the one run that had both builds in turn, the rates differed only 6.8 and 4.4 times, as other programs took the cores.
Every answer of this build agreed with one plain DuckDB. The load goes round 23 statements of each kind, which flatters the kinds whose values are pinned.

## What still loses

| Case | CPU | Cause |
| --- | --- | --- |
| `visitor IN (SELECT …)` | 125 ms, or three quarters of the held-out part | It is not scanned. |
| `ROLLUP` | 27 ms | It is not scanned. |
| An integer's `avg` in PostgreSQL's dialect | 15 ms for 2,000 groups, against 5 | Its guarded quotient needs the last step. To work that one form out in Go should gain most. |
| An outer query over thousands of groups | 11 ms | Groups reach DuckDB as text. |
| A large text column's first ten seconds | 2 to 3 s of CPU for each statement on 8 million rows, against 0.6 | Decoding runs beside it, now on both replicas. |
| The first statement of a form | Not timed apart | It is learned as well as answered. |
| A token with a filter, and an expression that needs a formula | DuckDB's | Whether a formula fails would tell of hidden rows. |

Distinct counts and percentiles are limited by the gateway's two cores, at about 1 ms a query. By `BenchmarkValues`, over half of that is reading and merging bags, whose runs take 16 bytes each.

## Wrong guesses

- **A formula is always better than DuckDB's way.** It can [hide what prunes a statement](bugs/scan-formula-hid-the-time.md).
- **A rewritten tree is the same for every client.** The catalog puts the session's name and settings into it. That was found by reading, before it was merged, and such a statement is now declined.

## Tests

The generated comparison now has joins, bags, formulas, last steps, first rows and five zones, and half its seeds are in PostgreSQL's dialect. Over 26,000 scanned statements agreed with DuckDB, and none differed.
Through a real gateway, 731 more agreed with its own DuckDB path, on a file with missing and narrower columns, and with a token's filter in every other family. A stream has three fixed statements, and no generated ones.
