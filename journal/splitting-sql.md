# Splitting SQL

**Problem.** The example engines ran a user's SQL on each server, and the router added up the rows. Natural SQL then came back `complete`
and wrong. On 3 million flights a model, acting as a new user, got a distinct count of 684 for 228, a p95 of 95 for 61, and seven wrong totals in a top ten.

## The parser

Times are for one statement of 190 characters, on one core of a shared machine, and may be off by 30%.

| Parser | Parse; print | Outcome |
| --- | --- | --- |
| DuckDB's `json_serialize_sql` | 0.20; 0.14 ms | Chosen. What is checked is what runs. |
| pg_query_go | 0.10; 0.08 ms | It lacks `GROUP BY ALL`, `QUALIFY` and lists. |
| The same in WebAssembly | 0.32; 0.19 ms | The same gaps, and 2.2 s to start. |

Each statement is printed and parsed again, and refused if its tree changes. That check found that a `VALUES` list gains a subquery on every trip.

## Who resolves names

A tree does not say what a name means. `GROUP BY x` may be a column, an alias or a field, and the rule differs by clause.

| Option | Outcome |
| --- | --- |
| Resolve names in Go, and rewrite each expression over the group's keys | The usual way, and not built. It is a second binder, and each difference from DuckDB's is a silent wrong answer. |
| Split DuckDB's bound plan | Not built. The plan can be read, but not run or printed as SQL. |
| Run the user's own SELECT at both ends | Chosen. |

A server runs the user's SELECT with more items added, and sends only those: each aggregate's state, and the raw columns of one row of each group. DuckDB drops the
user's own items as unused. The gateway runs the user's SELECT again on those rows, with each aggregate replaced by a merge. Aliases, numbers, `ROLLUP`,
`GROUP BY ALL`, windows and collations need almost no code. At first `count(DISTINCT x)` only added `x` to the servers' groups, which [was too large](#dashboards-on-3-million-rows).

Any other SELECT gets its tables' rows, filtered and cut to the columns that it mentions. That is right for all SQL, so `unsupported` is left for what
servers could disagree on, such as `random()`. The price is that such a query meets the router's 64 MiB on a large table, and is refused there.

## Carrying rows

| Option | Outcome |
| --- | --- |
| JSON | 370 to 540 ms to decode 6 × 100,000 rows. It has no NaN, and no states. |
| Parquet | It turned 128-bit sums into doubles, silently. |
| Arrow | 26 to 41 ms. The driver needs a build tag for it, and its lossless mode panicked on a 128-bit sum. States must be rebuilt from their bound argument types. |
| DuckDB's own vectors, copied | Chosen, and not yet timed. About 250 lines carry every type of `test_all_types()`. The gateway makes each table by binding the part itself, so no type is sent or converted. |

Both ends need the same DuckDB. States would need that under any encoding.

## Wrong guesses

- I expected to need formulas for each aggregate, or `to_aggregate_state`. A temporary table can hold states as they are.
- I first meant to show a join's columns as structs named for their tables. `GROUP BY e.x` then fails to match `SELECT x`. A positional join of views keeps real table names.
- DuckDB's `stability` cannot find the clock's functions: it gives `now()` the same mark as `+` and `date_trunc`. They are listed by hand, and macros inherit from their definitions.

## Checking it

`go test ./internal/sql/split -run Generated -seeds 300 -seed 1000` makes 30,000 queries. One plain DuckDB answered 29,614 of them. Split over one to four random
shares, with each row pruned as a segment of its own, all of those gave the same answer, and none was refused. The generator and the splitter have one author.

I then broke four rules in turn: the side of a join that may be shared out, the offset in a server's limit, the slack for time zones, and the `FILTER` of a `DISTINCT` aggregate.
With 400 generated queries and the written cases, the tests caught the first three. The fourth now has a case of its own.

## A second tester

Another model read the code, and wrote about 270 statements against its arguments. It also tried the merging aggregates on 35 types, in 2,100 groups. These came back wrong:

| Statement | What happened | Now |
| --- | --- | --- |
| `GROUP BY ALL HAVING ms > 3` | 7 rows for 319. DuckDB adds `ms` to the groups, and servers had no `HAVING`. | Servers keep it, as `true OR …`. |
| `SELECT 1 … GROUP BY ALL` | A row for each server, where DuckDB does not group at all. | It gets the table's rows. |
| `count(DISTINCT 1) … GROUP BY ALL` on no rows | 1 for 0 | Values travel as a list. |
| `GROUP BY 1 / x` | `first` keeps a struct as a sort key, which made -0.0 into 0.0. | Each column has its own `first`. A nested one with floats is listed, which costs a server memory for each row. |
| A `WITH` query that uses an outer column | 546 for 0. Once inlined, the name meant an inner column. | Only one that binds alone is inlined. |
| `ORDER BY "sum(i)"`, a real column | The alias that kept an item's name took over. | It gets the table's rows. |
| `COLUMNS(…)` beside `t.tenant`, after `USING` | The merged column came twice. | The same |
| `rowid` | It was a row's place in a part. | It is no column, as with Parquet files. |
| `POSITIONAL JOIN`, `alias()` | They showed the order of parts, and the rewritten text. | Refused |
| `to_json(t)` of a subquery with no aliases | Its keys were the rewritten text. | Such items are named first. |
| A subquery named `valueslist` | Its `WHERE` and items were dropped. | Only a bare `SELECT *` is taken away. |
| A parameter with a zero byte | It was cut there. | Rejected |
| `ORDER BY $1` | It became an item's number. | Rejected, as by DuckDB |

The check of printing refused `LIKE … ESCAPE`, `RESPECT NULLS` and `ROLLUP (a), b`, whose trees change but mean the same. Both trees now get one form.
Still rejected, though DuckDB answers: `main.events.ms`, `unnamed_subquery.ms`, and `ORDER BY sum(ms)` after a `UNION`. `(SELECT … LIMIT 5) ORDER BY id` is still refused.

No state merged wrongly. Deviations and correlations of integers near 2^63 differed in the first digit, and a covariance with an infinity was NaN for infinity. Both come of the order of float arithmetic.
Pruning, clocks, ASOF joins and a hybrid table gave no difference. Time grew no faster than the statement, up to 1,000 aggregates, 10,000 values in `IN` and 100 `WITH` queries.

### Dashboards on 3 million rows

The flights of `vega-datasets` were given a 64-bit id and a tenant, and cut into a folder for each day. Of 28 natural queries, 10 were refused as too large. Now all are right.

| Option | Outcome |
| --- | --- |
| A group for each distinct value | Each value carried every column and every other state, and several counts multiplied their groups. |
| A part for each distinct count | Not built. On a stream the parts would read different rows, so a distinct count could pass `count(*)`. |
| A list of values for each group | Chosen. Quantiles of one column share it, where each state had its own copy. `list_distinct` tells 30 days from 720 hours, so intervals and variants get the table's rows. |

A subquery of `WHERE` is now answered first, and replaced by a subquery of its values. A bare constant could change how DuckDB binds the functions around it.

Times are in seconds, from one run each on 32 shared cores with a load average of over 100, so they may be off by a factor of two or more. Plain DuckDB has one thread.

| Query | Before | After | Plain DuckDB |
| --- | --- | --- | --- |
| Count | 0.35 | 0.50 | 0.12 |
| Hours of a week | 0.25 | 0.16 | 0.26 |
| Top 3 by average; top 10 by sum | 0.87; 2.0 | 0.69; 0.77 | 0.26; 0.20 |
| `HAVING`; one tenant; one id | 0.35; 0.49; 0.23 | 0.38; 0.36; 0.32 | 0.12; 0.23; 0.13 |
| Join to airports | 0.69 | 0.88 | 0.17 |
| Page at offset 5,000 | 0.51 | 2.7 | 0.09 |
| Export of 1 million rows | 20 | 13 | 2.1 |
| Distinct destinations | 0.59 | 0.78 | 0.21 |
| 3 million distinct ids | 4.6 | 10 | 2.0 |
| The same beside a count and an average | Refused | 8.5 | 0.79 |
| Distinct ids of each day | Refused | 3.2 | 1.4 |
| Four distinct counts | Refused | 1.3 | 0.18 |
| p95 | 1.5 | 1.9 | 0.25 |
| Four quantiles | Refused | 2.1 | 0.56 |
| A `DESC` percentile for each airport | Refused | 3.3 | 0.39 |
| Flights above the average delay, by airport | Refused | 1.8 | 0.62 |
| `IN` the five busiest airports | Refused | 1.2 | 0.27 |

One huge distinct count [did become slower](#the-cost-of-lists).

### TPC-H

The data and queries are from `github.com/pingcap/go-tpc` v1.0.7, a port of dbgen. It takes only whole scale factors, so for 0.1 I divided its tables' base sizes by ten. MySQL's `date_add` and
`date_sub` became `+` and `-`, and query 15's view a `WITH` query. `lineitem` and `orders` had a file for each half year, and the others one file.
The counts, 21 right at scale 0.1 and 11 at scale 1, were the same before and after these changes. Query 18 has no rows at 0.1, so it shows little there.

Each refused query makes servers send a large table's rows. Right answers took 0.1 to 3 s, and plain DuckDB up to 0.2 s.
In one run at scale 1, queries 17 and 18 were refused as `overloaded`, for the router's `--query-memory`. Run again, they were too large like the rest.

## A third tester

A third model aimed at subqueries that are answered first, and at lists of values. It compared 428 statements with one DuckDB, on 26 types and with NULLs, empty results,
collations and outer names. None differed, and none was refused. It found two wrong answers elsewhere. A nested JSON value spelt `NAN`, which the second tester had noticed, was sent as infinity. The other was on streams.

### A stream in two places

A version does not fix a stream's rows. On real processes, with 600 rows arriving each second, `WHERE n > (SELECT max(n) FROM live)` matched 11 to 21 rows in 9 of 20 tries.
Any two parts could differ so. Answering the subquery first leaves more time between them.

| Option | Outcome |
| --- | --- |
| Hold later parts to the offsets that the first read | Not built, and the way to let servers aggregate again. Replies would have to carry offsets, and a replica that is behind would have to wait. |
| Refuse such statements | Not built. It would refuse a comparison of this hour with the last. |
| One part, with the rows and columns that any place needs | Chosen. Over a wide range it is refused as too large, even if that range has only sealed segments. |

A hybrid table and its live half cannot share a part, so a statement that reads both is refused.

### Variances

The table gives the worst relative error against exact fractions, on 600 rows. One DuckDB read them as stored and in 20 shuffles, and the split had 20 random cuts into one to four shares.

| Values, for `i` from 0 | `var_pop`: one DuckDB | Split | `covar_pop` with `i`: one DuckDB | Split |
| --- | --- | --- | --- | --- |
| 2^63 − 1 − i² | 1.1 | 1.1 | 0.44 | 0.44 |
| 2^63 − 1 − 1,000,003 i | 8.9e-4 | 8.9e-4 | 4.4e-4 | 4.4e-4 |
| 1.7e15 + i² mod 1,009 | 5.8e-4 | 3.7e-4 | 2.2e-3 | 9.5e-3 |
| 1.7e12 + i² mod 1,009 | 5.8e-7 | 6.3e-7 | 1.5e-5 | 1.5e-5 |
| 1.7e9 + i² mod 11 | 3.1e-8 | 1.9e-8 | 7.0e-5 | 7.0e-5 |

One DuckDB gave an infinite covariance only when the infinity was the last row, and NaN otherwise. On one thread its covariance with a constant is exactly zero.
The split gave up to 1.1e-16 for the constant 0.1, and 7e144 for 1e160. But one DuckDB on four threads also gave 7e147 for 1e160, in one of five runs on a million rows.
So the split is about as exact as DuckDB itself, and these aggregates still merge.

### The cost of lists

Counting 3 million distinct ids over four shares, all in one process, took a median of 2.0 CPU seconds just before values travelled as lists (15 runs, 1.6 to 2.5).
Just after, it took 5.5 (5 runs, 4.8 to 6.0). The plain query that ran between those also rose, from 0.3 to 1.1, which is unexplained and makes the factor uncertain. Nothing was changed for it.

### Generated queries

After these changes, `go test ./internal/sql/split -run Generated -seeds 156 -seed 740000` made 15,600 queries. One DuckDB answered 15,409. The split gave the same answer to all of those, and refused none.
So it did to 19,744 more, from 200 seeds at 730000, a few commits earlier. Every fourth seed marks its large table as a stream, though no rows arrive.

## A fourth tester

A fourth model began as a new user, with files from Apache Arrow's Go writer. One command led to right answers in psql, from a folder and from a bucket on SeaweedFS.

It then made 456 valid statements of its own, mostly by crossing lists of aggregates, conditions, joins and expressions. On real processes 453 now agree with plain DuckDB.
In the other three DuckDB misses the files' 16 NaNs, for their statistics, and the gateway finds them. With a growing segment added to the large table, 347 of the statements showed no other difference.

| Found | Now |
| --- | --- |
| `[x FOR x IN tags IF x > 'a']` was refused, since its tree gains aliases when printed. | Both trees get one form. |
| `sqlcompare` took a window's `ORDER BY` for the statement's, and called a right answer wrong. | It parses the statement. |
| With eight clients at a load average of about 300, 4 of 109 small statements were refused as `overloaded`. | `--max-wait` is [now 5 s](slow-tenants.md#through-a-gateway). |
| TPC-H gave the same counts at both scales. But at scale 1, queries 17 and 21 were refused as `overloaded`, with no other client. | A refused part is [sent again by itself](slow-tenants.md#through-a-gateway). |

After these changes, 215 new seeds from 910000 and 920000 made 21,500 queries. One DuckDB answered 21,205. The split gave the same answer to all of those, and refused none.
The first of the two runs was stopped for time, after 143 of its 210 seeds.
On real processes, all 301 answers matched their versions, under 409 refreshes, 36 moves and 207 kills.

## After the fast paths

With kept plans in place, seeds 1 to 215 made 21,500 queries. One DuckDB answered 21,195. The split gave the same answer to all of those, and refused none.
Nor did any of 4,300 queries for first rows differ. TPC-H, made afresh as above, gave the same counts at both scales, and the same queries were refused.
