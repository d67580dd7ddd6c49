# Statements that need DuckDB: selections, and idle cores

**Problem.** A small statement that [the scan](wider-scan.md) declines cost 14 to 39 ms of processor time, and one with a subquery 116. The aim was 12.
ClickBench took [1.9 times one DuckDB's time](large-statements.md), and 18 times at worst. The aim was 1.5, and none over 5.

## Where a small statement's time went

This is `GROUP BY ROLLUP` of one tenant's week, on 6 million rows and four servers, at a load average near 80. Steps are from a log of workers' calls, and shares from `perf`.

| Where | ms | On what |
| --- | --- | --- |
| Two or three servers' DuckDB | 16 | Reading Parquet 33%, the rest of the run 16%, binding twice 24%, parsing 9%, the optimizer 7% |
| Those servers, in Go | 3.4 | Sockets, pipes, and checksums of the blocks that were read |
| The gateway's DuckDB | 10 | The last step 3, the part's table 2, parsing 1.3, the import 0.9, and starts from idle |
| The gateway, in Go | 4 | The tree, its key, and the router |

No function had over 5%, but for the kernel's switching at 10%. So to tune could not give a third.
With `IN (SELECT …)` the plan was not kept, and the gateway made 35 calls to DuckDB, for 69 ms.

**The roofline** is one scan, at 1 ms, and one plan of DuckDB's, at 3. Each further plan costs as much again, and parts need one for each server and three in the gateway.

## Options

| Option | Outcome |
| --- | --- |
| Bind a part once; keep prepared statements | Not built. By the profile, the first saves 2 ms of 34. [The second](duckdbs-calls.md#what-was-left-out) would outlive a tenant's statement. |
| Keep plans of several parts | Not built. A subquery's answer is written into the next part, and four or five servers' plans would still take 38 ms. |
| Teach the scan `ROLLUP`, then `IN`, then the next | Not built. Each is DuckDB's rules written a second time. |
| **Selections:** the scan finds the rows, and the gateway runs the whole statement | Chosen. It serves any SQL, and servers need know nothing of it. |

A selection is an ordinary narrow statement, which groups by the columns that are mentioned and counts. So it has the scan's rules for tokens, streams and odd values, and equal rows travel once.
Conditions that it has met are taken out of the last step. Otherwise the time would travel too, and every row would differ.

The rows are counted first, for about 0.7 ms, so a large statement wastes only that. A shape gets selections when it comes again, so one that comes once is planned once.

## What selections gained

These are milliseconds of processor time across the cluster, for 60 statements of each kind in turn, with uneven tenants. The builds ran one after the other, at load averages of 150 to 190.
The values were new, and the last five kinds were written after the code. Servers kept no partial results. But for the clock's, each answer of the new build was compared with one DuckDB's, and all agreed.

| Statement | Before | After | Statement | Before | After |
| --- | --- | --- | --- | --- | --- |
| `ROLLUP` | 31 | 15 | `mode`, with the clock | 61 | 14 |
| `IN (SELECT …)` | 116 | 23 | A join of two subqueries | 91 | 18 |
| `UNION ALL` | 101 | 18 | `CUBE` | 41 | 17 |
| Above the average | 135 | 22 | `EXCEPT` | 94 | 18 |
| `corr` | 40 | 19 | `lag` over rows | 32 | 10 |
| Plain rows | 25 | 14 | `string_agg` | 34 | 11 |

The mean fell from 67 to 16.5, so **12 is missed for ten of the twelve.** In an earlier run of the first seven, with other values and 30 of each, it fell from 67 to 11.1, and `ROLLUP` took 9.2 and `IN` 14.2.
That was before a selection's bounds were hidden, which alone was within the noise. No run was on a quiet machine.

Of the 16.5, the gateway's DuckDB has 9.5, the gateway 4.3 and servers 2.7. The last step takes 4 to 7, of which 3.3 is what DuckDB needs for such a statement on three rows.
Parsing takes 1.3, and each selection's table and import 2. So the way to 12 is to find a shape by its text, as the scan does, and to give DuckDB the rows with no table. Neither is built.
Up to three statements in 60 were split as before.

## Large statements

ClickBench's 43 queries were now taken from its repository, at 4fb5e643. The earlier ones, from memory, were not kept, so it cannot be said whether they matched word for word. The losers have the same numbers and forms.
The table has all 105 columns and 10 million generated rows. Four servers and one DuckDB took turns on six cores, **of which other programs took three to five.** Ratios are geometric means of best times, each plus 10 ms.

| Suite | Right | Time over DuckDB's | Processor time over DuckDB's | Over 5 times as slow |
| --- | --- | --- | --- | --- |
| ClickBench, before | 43 of 43 | 1.68 | 1.20 | Nine, at up to 15.5 |
| ClickBench, after | 43 of 43 | 1.38 | 1.53 | 5, 6, 9, 10, 32 and 40, at up to 8.5 |
| 14 other queries on that table, not tuned for | 14 of 14 | 3.4 | 2.3 | Five, at up to 33 |
| Star Schema, scale 2, written from memory | 13 of 13 | 1.8 | 2.3 | None |
| TPC-H, scale 1, before | 22 of 22 | 3.8 | 2.4 | Nine |
| TPC-H, after; two runs | 22 of 22 | 4.6; 4.4 | 3.6; 3.2 | Ten; eleven |

These runs found the causes below, but their times settle nothing: [the quiet runs](#threads-on-quiet-cores) do. "After" gave a large part every core.
The scan's quick answers flatter ClickBench's mean, as the other 14 show. They are every seventh of another version of that file in the same repository.
TPC-H's own losses are [as they were](large-statements.md#the-cases-that-lose).
All runs here came before the scan's partial results, and its later changes to cold servers and distinct values.

| Cause, by profile | Change | Gain alone |
| --- | --- | --- |
| A part ran on one thread, and a statement on two servers | With `--threads`, a large part that is alone takes more cores | [Below](#threads-on-quiet-cores) |
| A hash join had a tenth of the samples of `count(DISTINCT)`. DuckDB makes joins of such aggregates before it drops the unused ones, and a part keeps the user's items for their names. | That rewrite is off | One share of query 9, 510 to 230 ms; of 14, 780 to 350 |
| One set was listed, on one thread, and then unnested | Servers group by its value | One share of query 5, 240 to 190 ms |
| The scan gathered groups for 0.1 to 1 s, and then declined | The gateway remembers that for a minute | That time, from the second asking on |
| Query 30's tree was too large for a kept plan | The limit is on what is kept | The gateway's 160 ms became 80 |
| Each part bound 105 columns; each imported text was a call into C; thousands of hashes were bound as constants | Only mentioned columns; one call; one text | Not timed alone |

### What still loses

| Query | Roofline; ours, in s of processor time | Where it goes |
| --- | --- | --- |
| 5, 9, 10: distinct users | 0.4 to 0.7; 1.7 to 3.5 | The scan takes them, on one thread of each of two servers. DuckDB's way took 1.0 to 1.9, and can use every core. |
| 6: distinct phrases | 0.35; 2.8, or 1.2 with `--no-scan` | Each server finds its own, and they travel as base64 and are hashed again. |
| 32, 33: groups of one row | 0.6, 1.9; 2.6 with `--no-scan`, 9 | Three scans, and 10 million hashes travel. In the gateway the kernel has 36% of the samples, and the hash table 8%. |
| 29 to 32, 36, 40 to 42 | Up to 19 times the roofline | Servers were decoding columns and formulas meanwhile, for this statement or the last. For 29, which is then declined, that is over 10 s. With `--no-scan`, 41 and 42 take 1.4 and 0.8 times. |
| The worst of the other 14: `URL IN (SELECT …)` | 3.3; 41 | The subquery's answer is too long to write into a part, and gives no sieve, so every row travels. |
| Three more: distinct counts beside other aggregates | 0.9 to 3.5; 12 to 25 | In the one that was traced, the lists were too long for one answer, and were made three times. |

## Threads on quiet cores

Should a large part that is alone take every core by default? **No: servers use one thread, unless `--threads` allows more.**

Each suite had six cores of its own, on an AMD EPYC of 32 that ran only these suites, side by side. `up` ran four servers, with no partial results, in turn with one DuckDB, and ratios are as above.
ClickBench had 20 million generated rows of 105 columns, and TPC-H was at scale 2. Each setting was run **once**, so a difference of a tenth may be noise: DuckDB's own total for ClickBench ranged from 12 to 15 s.

| | 62c10581 | One thread | Every core |
| --- | --- | --- | --- |
| ClickBench, 36 queries: time over DuckDB's | 1.85 | 1.46 | 1.26 |
| The 23 of them that the scan did not answer | 3.6 | 3.2 | 2.7 |
| Queries over 5 times as slow; the worst | Seven; 19 | Six; 24 | Four; 23 |
| TPC-H: time over DuckDB's | 4.5 | 4.2 | 4.7 |
| TPC-H: processor time over DuckDB's | 2.3 | 2.4 | 3.0 |
| A panel alone: median; p99, ms | 2.0; 5 | 1.8; 8 | 1.8; 21 |
| Beside a top 10 of millions of groups | 47; 307 | 156; 628 | 306; 663 |
| That statement's own median, s | 1.17 | 0.86 | 0.77 |
| Beside a hash of three text columns | 66; 288 | 51; 187 | 737; 1,559 |
| That statement's own median, s | 0.72 | 0.71 | 0.61 |

The panel is one tenant's top 10 pages on 2 million rows. It came 500 times a second in an open loop, for 15 s, on at most 64 connections. One client repeated the large statement on ClickBench's table.
Every answer was compared with DuckDB's. None was wrong or refused.

So every core saves large aggregates about a sixth of their time, and TPC-H nothing, for up to eight times the dashboard's p99. The p99 is the main job.

**ClickBench's target is not met.** Queries 5, 6, 9 and 10, which count distinct values, take 6 to 24 times DuckDB's time with either setting.
Only 36 of the 43 finished with every setting, since a run was cut at 210 s. The odd ones from 31 on are left out. Two runs, one of them of 62c10581, were cut while query 33's ties were being checked.

What remains:

- **Even one thread delays panels by hundreds of ms.** On six cores `up` gives each server one worker, so a panel probably waits for the whole part. Servers with several workers were not measured.
- **Beside many groups, the p99 is twice that of 62c10581.** In both later columns `up` gave the gateway six threads, where it had three. It has three again, but that was not timed, and may cost ClickBench some of its gain.
- **Query 29 got slower,** from 9.5 s to 13.6 on one thread, with 75 s of servers' processor time. DuckDB's own time for it ranged from 3.5 to 6.2 s. Servers work out its formula in the background meanwhile, and only its result can show that the scan must decline.

## Cold servers

Both builds were started on the same 6 and 3 million rows, and asked in turn at a load average of 200. These are the first six times in ms, and a star marks those that were scanned.

| Statement | f8c79249 | Now |
| --- | --- | --- |
| A tenant's top pages | 237, 252, 153, 169, 161, 153 | 384, 17\*, 6\*, 13\*, 12\*, 5\* |
| `ROLLUP` | 133, 185, 171, 144, 222, 122 | 232, 219, 208, 49\*, 34\*, 21\* |
| A sum of 3 million rows | 119, 145, 133, 160, 160, 158 | 239, 17\*, 19\*, 14\*, 15\*, 130 |
| `LIKE` on long texts | 257, 305, 249, 216, 337, 229 | 264, 118, 175, 154, 149, 128\* |

So DuckDB does answer while columns are decoded, and every six together take less time. **But the first is up to twice as slow,** since it is also learned, and shares cores with the decoding.
With 16 clients on servers of one core, cold `ROLLUP`s ran at 27 a second, where the build before selections ran at 38 to 67. That build decoded nothing for them.

## Wrong guesses

- **Servers had all the cores.** `up` gives each a share, which was one of six, so the first runs with threads had none. The later ones set `--threads`.
- **A part that is alone takes only idle cores.** It is alone when it starts. Panels that come later wait for it.
- **Page faults were the cost of threads.** They and the rest of the kernel have up to a third of the samples, but neither huge pages nor glibc's defaults changed the time.
- **A cast from text hides a column's bounds.** DuckDB folds any expression of a column that has one value. A statement that failed on servers then passed on selections, which a test of tenants took for a leak. Only the client's own rows were involved.
- **An outer query's columns can be listed first.** Its subquery's conditions then seemed to mention them, and the time travelled after all.
