# Users' SQL runs in worker processes

**Problem.** Gateways and servers ran DuckDB in their own process, with `memory_limit` and an interrupt at the timeout. Tenants write their own SQL, so one statement must not take a node down.
With a limit of 256 MiB and 2 s, single statements did this:

| Statement | Outcome |
| --- | --- |
| `len(range(300000000))` | 2.7 GB. The limit leaves out the values that expressions make. |
| `repeat('x', 2000000000)` | Still running after 6 s |
| `LIKE` on 2 MB with a long pattern; a `BIGNUM` of 3 million digits; a join of 900 sources | Still running after 8 s. No interrupt is heeded within one value, or one step of planning. |
| `json_contains` on a million nested lists | A stack overflow, which ends the process |

## Options

| Option | Outcome |
| --- | --- |
| Refuse dangerous functions | Not built. A sweep of 505 statements found 17 functions and casts that crash, `json_extract` among them. A subscript `j[...]` reaches that too, and a tree does not say that `j` is JSON. |
| `RLIMIT_DATA` on the node | Not built. Go dies if its own allocation is the one that fails. |
| Count allocations: replace `operator new`, and hook DuckDB's jemalloc | [Built](../experiments/sql-budget/allocator.patch). Every statement that hoarded memory was refused, with the process under 340 MB. It does nothing for crashes or endless loops, and throws where DuckDB may not expect it. |
| A pool of child processes, killed for time or memory | Chosen. One rule covers all three faults, and those not yet found. |

## What it costs

A call to DuckDB now crosses two pipes. `SELECT 'a'` took 0.17 to 0.21 ms in the process, and 0.51 to 0.69 ms in a worker (`BenchmarkCall`, on 32 cores at a load of over 200, which makes each wake-up slow).
The planner makes many calls for a statement, and each worker caches Parquet footers for itself. [Planning once for each shape](duckdbs-fixed-cost.md) has since cut the calls.

The node's Go code still holds each statement's tree. A short statement can stand for a huge one, by using a large parameter or a WITH query many times, so trees have a limit of 32 MiB and one on depth.

## Wrong guesses

- I took memory for the whole problem, and finished the allocator before I tried deep values.
- I meant to wrap jemalloc's functions with the linker. DuckDB is one object, so no call to them crosses a link.

## What an independent test found

For 25 s, 80 clients of three tenants and two time zones read a sealed and a growing table, with timeouts from 5 ms, while 120 workers were killed. All 2,436 answers were right.
No worker was left 2 s after its parent was killed. Three statements whose worker died as it parsed them were refused as `unsupported`, which tells a client not to try again. They now get the worker's own failure.
