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
`GROUP BY ALL`, windows and collations need almost no code. `count(DISTINCT x)` only adds `x` to the servers' groups.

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
