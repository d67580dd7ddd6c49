# Fewer calls to DuckDB

**Problem.** A small statement that the scan declines cost 24 to 72 ms of processor time, in the gateway, its servers and their workers. The aim was 12, in both dialects. **It is missed.**
[Kept plans](duckdbs-fixed-cost.md) had already taken the planner's share. A profile showed no function of DuckDB above 2%, and the kernel at 27%, nearly half of that in switching between threads. So we counted calls.

Every figure is processor time on a shared machine, at load averages of 170 to 270. Compare only those that were taken side by side.

## The roofline

These are one thread's milliseconds in DuckDB 2.0.1, for each call of a grouped statement, repeated with nothing in between. A server's part reads two files of 4,000 rows.

| Call | ms | Of which is binding it twice | Before, for each statement | Now |
| --- | --- | --- | --- | --- |
| `SELECT 1`, for scale | 0.28 | | | |
| Parse the text | 0.7 | | 1 | 0 for a text that was seen |
| Make the part's table | 1.2 | 0.2 | 1 | 1 |
| A server's part | 3.5 | About 0.9 | 1 for each server | The same |
| Read and clear that server's log of reads | 0.7, or 0.12 if both stay prepared | | 2 for each server | 0: it comes with the reply |
| Import a result | 0.65 | | 1 for each server | 1 |
| The last step | 2.3 | 0.6 to 1.0 | 1 | 1 |

The calls that remain take 11 ms with two servers and 15 with three, in a loop that keeps the processor's caches warm. In a worker that takes turns with others, the server's part takes 5.5 ms and not 3.5.
The Go side, with its router and the workers' pipes and sockets, adds about 4 ms, spread thin. So 12 ms cannot be had while DuckDB plans each server's part afresh.

## What was changed

| Change | What it saves alone |
| --- | --- |
| A plan that servers run whole is kept too | Some fifteen calls: the row `rows` below, less what the other rows gained |
| The casts of a statement are kept, by the forms of the values that it compares | Ten calls for any statement with a fraction, even one that the scan answers, and for an untyped value on PostgreSQL's port: the row `fraction`. A scanned count now takes 1.4 ms with a fraction, and 0.9 without. |
| A description is kept though the dialect has rewritten its statement, if that gives the same tree again | Every call for an unnamed statement's types, in PostgreSQL's dialect. Before, that port cost 7 to 30 ms more than HTTP, and now 0 to 13. |
| Parsed texts are kept, results are imported together, and reads come with the reply | 0.7, 0.65 for each further server, and 0.6 for each server, by the table above; and their round trips |
| A worker's timers may be 1 ms late | Go's monitor thread woke every 20 µs while DuckDB ran. With 10 ms of slack, a part went from 6.7, 7.6 and 6.2 ms to 5.8, 6.7 and 5.8, and from about 37 switches to 12. We took 1 ms, since Go's scheduler also sleeps briefly while it holds a processor, and did not time that alone. |
| glibc keeps up to 8 MiB that a worker has freed | From 5.8, 6.7 and 5.8 to 5.6, 5.5 and 5.4. Without the slack it was within the noise. |
| A worker runs a call on the thread that read it, and is not woken to close a connection that has no tables | Not timed alone |

`BenchmarkSmallStatement` asks 24,000 rows in six segments, with new parameters each time, on four cores. These are three runs of each build in turn, in ms.

| Statement | HTTP, before | After | PostgreSQL's port and dialect, before | After |
| --- | --- | --- | --- | --- |
| `distinct` | 36, 34, 30 | 20, 18, 17 | 48, 48, 42 | 23, 19, 20 |
| `spread` | 53, 44, 38 | 25, 27, 21 | 77, 60, 69 | 33, 39, 30 |
| `window` | 34, 33, 33 | 18, 23, 17 | 41, 43, 59 | 20, 24, 20 |
| `rows` | 48, 47, 38 | 18, 17, 14 | 65, 57, 68 | 20, 22, 18 |
| `fraction` | 46, 51, 51 | 16, 17, 17 | 52, 59, 69 | 17, 17, 18 |

## What was left out

| Idea | Why |
| --- | --- |
| `FROM query($1)`, so that DuckDB binds once | A part took 4.9, 5.7 and 5.1 ms against 5.6, 5.5 and 5.4. That is too little for a second way to run SQL. |
| `duckdb_query`, which also binds once | It saves about 0.9 ms a call, but holds the whole result before any limit can stop it. |
| A prepared last step in each worker | It ran in 1.2 ms against 2.3. But its table would outlive a tenant's statement, and we did not establish that a prepared plan forgets the statistics of the last rows. |
| Parse by a text's outline, for statements with literals | Not built. It would save one call of 0.7 ms. |
| No log of reads | 0.3 ms on average, within the noise. It is what finds a damaged block. |

The way below 12 ms is for the scan to take more statements, at about 1 ms each. [Selections](statements-in-duckdb.md) went that way.
