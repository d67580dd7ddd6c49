# A last check of what readers get

SQL, tokens, named versions, exports and skipping each had tests, but no record under faults had them together. A model that wrote none of them listed their promises,
read the code behind each, and wrote [a checker](../experiments/answers). It found one broken promise, and no wrong or lost row.

```sh
go run -C experiments ./answers --seed 1     # about two and a half minutes
```

## Method

Two clusters of real processes run side by side, each with three members, three routers, four servers and a balancer.
In one the routers are SQL gateways with tokens, which are asked over HTTP and PostgreSQL's protocol. The other has plain routers and the checker's own engine, which sends rows ungrouped and unsorted, and logs each request.

- **Files.** A table has up to 48 Parquet files, with tied times, stray rows and a column that has bounds. A second table is joined to it. Between passes of `sync` a few files are replaced or removed. One pass in four gets under 0.6 s before it is killed.
- **Readers** browse, ask one question with every token at once, page through a named version for up to 33 s, and read exports of about 200 MB with a rest of up to 13 s. The grace period and the lease are 11 s, so replicas are unloaded under them.
- **Faults.** Members, routers and servers each have their own series, so faults overlap. Nodes are killed, paused, starved, delayed and cut off. Servers return with empty and old disks, and two are often out at once.
  A member or a server is cut one way: it gets requests, and its replies are held back. A router is cut off for 16 s, and restarts before that heals.
- **The oracle** is plain loops over the rows that were written, with no DuckDB, planner or snapshot. The store's log says only which checksums each version lists. Two rules tie that log to the folder.

## Promises and counts

These are the cases that each rule bound on seeds 1, 2 and 3 together, after the fix below. None was broken. The machine had 32 cores, and a load average of 39 to 84.

| Promise | From | SQL | Routers |
| --- | --- | ---: | ---: |
| An answer names its version. | [Promise 1](../docs/guarantees.md) | 15,731 | 43,363 |
| A complete answer has exactly that version's rows, whether it was scanned, split, merged, shared, streamed, pruned or stopped early. One that breaks off never passes for whole. | Promise 1, [SQL](../docs/sql-queries.md), [results](../docs/results.md), [exports](../docs/exports.md) | 15,703 | 43,024 |
| A partial answer was allowed, and lacks only the segments that it names. | Promise 1 | | 339 |
| Segments that were read, ruled out and missing add up to those that match. | [Skipping](../docs/skipping.md) | 8,951 | 43,363 |
| A router's versions only move forward, also across a restart. | Promise 2 | 12,289 | 36,840 |
| An answer meets its `min_version`. | Promise 2 | 768 | 3,096 |
| A request that is sent 2 s after a change has that change, unless its router was cut off. | Promise 3 | 11,209 | 33,970 |
| A router that has been cut off for 10 s says `stale`, which by PostgreSQL's protocol is a `WARNING`. | Promise 4 | 145 | 257 |
| So does an answer that is 10 s old, such as a slow export. | [Router](../docs/router-api.md) | 208 | 340 |
| An answer has each change from before its `age_ms`. | Promise 4 | 12,263 | 36,838 |
| A restarted router answers only once it has caught up. | Promise 4 | 5,873 | 18,439 |
| A server is asked only for replicas that the request's version lists as online. | Promise 5 | | 91,313 |
| A query that names a version gets it, on any router and throughout a `REPEATABLE READ` transaction. | [Versions](../docs/versions.md) | 4,163 | 8,913 |
| A tenant gets only its own rows, of a joined table too. | [Tokens](../docs/sql-tenants.md) | 5,372 | |
| A token gets no row if it has expired, has another key, or lacks the table. | Tokens | 2,889 | |
| A refusal names no segment of a filtered table. | Tokens | 88 | |
| The version that a pass reports equals its folder. | [Sync](../docs/sql.md) | 352 | 314 |
| No version has part of a pass. | Sync | 787 | 1,110 |

There were 66,892 questions and 441 faults. Of the 58,727 complete answers, 7,744 both named a version and ruled segments out, and 1,548 were of a version that had been replaced for longer than the grace period.
5,298 were scanned, and 4,214 shared a run. 131 exports were whole, of which 79 ran on after a later pass. 184 answers broke off. Seed 4 passed too, on a build with the tag `invariants`.

## Each rule can fail

Every run spoils each case that passed, as by adding a row or lowering its version, and fails unless the rule then objects. It also fails if a rule bound no case.

That shows nothing about the workload, so seven faults were planted in one build of the product:

| Planted | Rules that broke |
| --- | --- |
| The scan ignores a tenant's filter. | Rows, and a tenant's rows |
| A try for the newest rows passes with too few. | Rows, and partial answers |
| A gateway ignores `min_version`. | `min_version` |
| Age never makes a view stale. | Stale after a cut |
| Age is always 0. | `age_ms` |
| A tenant's refusal keeps its segments' names. | That rule |
| A router never holds its queries. | At first none |

Each reader waited for its answer, so none asked late in a router's pause. One now asks on a schedule, and routers' pauses and delays are 2 s longer.
Promise 3 then broke, but only once in each cluster. So this record is a weak test of it.

## What was found

**[A streamed answer's first rows had no version](bugs/streamed-rows-had-no-version.md)** over PostgreSQL's protocol. Reading found it, and the first record showed it 16 times of 16. It is fixed.

**A long export is of the version that it began on.** Its verdict can come long after a change that it lacks, so promise 3 holds from when a request is sent, and not from when its answer ends.
Its `age_ms` is true, and after 10 s it says `stale` even on a healthy router. The page on exports now says so.

The page on PostgreSQL's clients said that no row is sent unless the answer is complete. That was untrue of a streamed one.

## Guesses that were wrong

These were tried once without faults, and are not in the checker.

| Guess | Tried | Result |
| --- | --- | --- |
| An alias, a struct's field, a collation, a join or an odd constant misleads pruning or stopping early. | 130 statements in two zones, on files whose types differ, against one DuckDB | Three were refused, and two were errors in both. Three differed in one zone, where the reference had read zoneless times as UTC and the manual says otherwise. |
| A try for the newest rows reads across a hybrid boundary. | 960 statements on named versions of eight boundaries, half for a tenant, with a restart of the gateway | All were right. 283 ruled segments out. |
| DuckDB casts a nested field before a tenant's filter, and quotes a hidden value in its error. | 182 statements that would fail on a hidden row | None failed. |
| DuckDB skips a file that is unloaded under a query. | Lists of files with one gone | It gives an error. |

The latest fixes to streams, early merges, tries and the scan's ranges were read too, and nothing was found in them.

## Not covered

The record has no growing segment, hybrid table, Arrow, TLS, restore or lost quorum. It sees promise 5 only behind the plain routers, and only for segments that the server holds.
It does not judge whether a refusal was needed, except that every router must answer once the faults have ended.
