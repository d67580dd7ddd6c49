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
