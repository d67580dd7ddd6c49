# An independent record of 0.7

**Problem.** The suite's checkers were written beside the product. This release adds named versions, bounds, bands, inherited replicas, tiers by age, the scan's cache, lakes and Kafka, and nobody else had checked them all under faults.

**Result.** In 257,526 answers under 559 faults, **no answer was wrong, and no acknowledged change or last copy was lost.** Named versions fell short of the manual in two safe ways, [below](#alarms). Both [are mended](bugs/a-renewal-was-dropped.md).

A second tester [repeated it on the last commit](#the-last-commit), 922564fa, and again found no wrong answer and no loss. It found three safe faults, which are open.

The tester was a model that wrote none of the product. It listed the promises from the manual, extended an earlier tester's load and checker, and wrote a second pair for SQL. Neither checker uses the product's code.
It read the product only to trace alarms. The runs that count were on 7dde3fff, with real processes on eight cores of a busy machine, so they say nothing of speed.

## What is promised

| Area | Promise that was checked | Times |
| --- | --- | --- |
| 1 | An answer has each segment of its version once, or says what is missing | 168,359 answers, and 2.6 million segments row for row |
| 2 | A router's versions only rise, across restarts and lost disks | 226,004 |
| 3 | A connected router has a change within 2 s | 200,667 |
| 4 | `age_ms` is true, and a router that is cut off for 10 s says `stale` | 161 answers that late in a cut |
| 5 | Only online replicas are asked, in any required zone and tier | 3.4 million |
| Changes | They are atomic, durable, in real-time order and applied once. Guards hold. An import or a revert takes one version, and undoes nothing later. | 50,826 attempts, 1,098 imports, 1,214 reverts |
| Copies | A replica is online only once loaded. No last copy is unloaded, drained or retired. | 765,588 successors at unloads; 7 retirements |
| Streams, hybrid tables | Each row counts once, up to `progress` | Every complete answer and version |
| Operations | A rolling restart fails no query that has a spare replica. A restore keeps what routers served. | 110 restarts, 2 restores |
| Named versions | The answer is that version's, on any router and in a transaction. Growing segments are refused. A lease keeps the replicas. | 14,135 answers |
| Skipping | Bounds and early stops change no row | 8,259 early stops; 2,923 SQL answers that ruled segments out |
| Inherited replicas | A line gets other servers only if it names its table's count, and only in their tiers | 303 segments inherited; 40 `replicas` ops kept some |
| Bands | Once the balancer is done, each shard is whole on its servers | 18 shards |
| Tiers by age | The store picks by age, and each segment ends in its stage's tier | 266 picks, 413 segments |
| The scan and its cache | Answers are exact, while files are replaced, or overwritten in place | 7,497 scanned; at least 3,263 partial results used |
| Manifests, Delta, Iceberg | Each version equals one commit, never an earlier one, and a table ends as its last | 9,287 answers, 453 commits |
| Kafka | No record counts twice, none that was aborted shows, and all do up to `progress` | 1,123 answers, 37,380 records sent |

## Method

[experiments/record.patch](../experiments/record.patch) adds the loads and checkers. Then `OUT=NEW_FOLDER experiments/record/run` repeats the record, and exits with 1 on any alarm.

**Rows.** Three members, three routers, and six sidecars with an engine in Python. A segment's `uri` says what its rows are, and the engines note each load, unload and query.
The checker replays the store's log, holds it to what writers were told, and works out each answer from it. The grace was 3 s, or 12 s in the rolling restart, and a lease 10 s.

**SQL.** Three members, two gateways, four servers, two each of `sync` and `ingest`, and a balancer. The writers were pyarrow, deltalake, pyiceberg, `kcat` and franz-go, on its fake broker.
Ten forms of statement went by HTTP and by PostgreSQL's port. numpy gave the truth, from the writers' own records.

| Run | Seconds | Answers | Versions | Faults | Alarms |
| --- | --- | --- | --- | --- | --- |
| Rows: a hot partition, one fault at a time | 45 | 12,829 | 2,432 | 5 | |
| The same, two at a time | 120 | 31,324 | 5,316 | 44 | 16 A |
| The same, no fault | 120 | 33,611 | 8,133 | 0 | 8 A |
| The same, with kills, lost disks and retirements | 120 | 34,424 | 6,006 | 53 | 1 A, 20 C |
| Reverts of any range, three faults at a time | 120 | 22,985 | 4,913 | 70 | 10 A, 1 D |
| Writers that compete, and required zones | 120 | 21,007 | 5,809 | 42 | 4 A, 1 B |
| Faults between members too | 120 | 24,133 | 6,061 | 51 | 9 A |
| Routers cut off, killed and wiped | 120 | 12,890 | 3,781 | 79 | 105 A |
| Restores, and large imports | 120 | 24,552 | 2,733 | 28 | |
| Rolling restarts | 120 | 29,013 | 5,223 | 110 | |
| SQL: two faults at a time | 120 | 3,176 | 1,496 | 53 | |
| SQL: one | 120 | 4,874 | 1,355 | 24 | |
| SQL: none | 45 | 2,708 | 740 | 0 | |

Answers include refusals. A third of the row queries had 40 or 150 ms, on purpose, so many timed out even with no fault. With none, SQL tables were at most 1.4 s behind their writers.

**The checkers can fail.** 36 faults were planted in two records, one at a time, such as a row that is lost or doubled, an old cached answer, an aborted record and a cold replica under `require_tier`. The check that was meant to catch each did so.

## Alarms

| | What | Whose | Cause |
| --- | --- | --- | --- |
| A | After 35 queries on a named version, 151 of its replicas were unloaded 3 to 8 s later, where 8 s is promised. Two later queries got `version_gone`. | **The product's.** No answer was wrong. | A router asks for one lease at a time. It drops a renewal that falls due meanwhile, and does not repeat one that fails. Both were reproduced alone, the first with no fault. The record does not show which hit each query. |
| B | A query that named a version and matched a growing segment was `partial`, not refused as `growing`. | **The product's,** and harmless | Only segments that have a usable replica are tested for growing. The answer named that one as missing. It was reproduced alone. |
| C | Three queries on old versions got `not_held` beside a server that seemed sound. | The checker's | Those servers were wiped, rewound or retired after that version. It looks back only 8 s. |
| D | A lagging replica was read. | The checker's | Its engine had come back 20 ms before, and it went offline 0.2 s later. The manual allows that, and `progress` was true. |

The tester left all four checks as they were. [Three have since changed](bugs/a-renewal-was-dropped.md#the-records-checks). In trials, two errors of the checker were corrected: a lease keeps only sealed replicas, and a named version's server also counts as down if it is down now.
The earlier checker took a replica outside the required tier for a spare, and excused timeouts in a rolling restart. This one does neither.

Two alarms came only in trials. Five statements with 1.5 s timed out in a SQL cluster's first 6 s, at a load average of over 150.
A paused router died of SIGHUP, after the shell that had started the run ended. The runs that count kept their shell.

## Not checked

- A real Kafka broker, S3, an Iceberg catalog, deletion vectors, equality deletes, and changes of a lake's columns.
- TLS, tokens, upgrades, retention, swaps, ejection, jumps of the date, power cuts, five members, and any large cluster.
- `where` on the router's own port with measured bounds. Bounds were checked through SQL, by their answers alone.
- A segment that ages while it is watched: the setting changed instead. The budget for extra replicas, and what they and bands gain.
- Leases across a restore, their cap, and `end-leases`. Promise 5 on SQL servers, which keep no record of requests.
- Checks of waits, of availability and of copies excuse a node for some seconds around a fault. Checks of rows do not, but skip merged answers on segments whose `uri` a restore withheld.

## The last commit

Another model that wrote none of the product compared the list with the manual as it stands, added checks, and ran the script with new seeds.
It had eight cores of a machine whose load average was up to 195. The last commit that changes code moved once, in the SQL dialect alone, so there are three records.

| Commit | `SEED` | Runs | Answers | Versions | Attempts at changes | Faults | Wrong or lost | Alarms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 98b68503 | 52000 | All 13 | 265,344 | 57,823 | 54,728 | 534 | 0 | 1 E, 1 F, 1 H, 4 I |
| 98b68503 | 53000 | 9, stopped when the commit moved | 147,193 | 32,068 | 29,399 | 321 | 0 | 7 F, 1 G, 1 H |
| **922564fa** | 54000 | All 13 | 251,368 | 56,984 | 53,140 | 505 | 0 | 1 E, 3 F, 2 H |

So the script exits with 1 on both commits. The last record also has 1,082 imports, 1,210 reverts, 10 retirements and 2 restores. Alarms A to D did not recur.

### New checks

| Promise | Times, on 922564fa |
| --- | --- |
| A router's answer has `behind` just when its version marks the table, or a half of it. A writer sets the marks, as `sync` does. | 197,528 answers. About 20,000 had it, of which 443 shared a run and 1,166 named a version. |
| A plain folder that gains a file stays as it was under a real `sync --watch`. SQL and the gateway's router both say so, and not before. | 1,487 answers |
| A tenant gets just its own rows, while others send the same statements. | 2,635 answers, against numpy |
| A tenant is shown its own statements and no others, nor any server. | 973 lists |
| Its cancel stops its statement, another's does not, and nothing else is cancelled. | 113 of its own, and 230 by others |

The three tenants use a third gateway, which takes faults too. Two have the same rows, and two the same name.
The script now has 52 plants, and on 922564fa each was caught. The first check also raised 1,842 alarms on a build from before `behind` existed.

### Its alarms

| | What | Whose | Evidence |
| --- | --- | --- | --- |
| E | In each of two rolling restarts, one query of about 13,000 with 600 ms timed out. The manual says that none fails. | **The product's,** on a busy machine | Its router had started 1 s before, or 4.5 s. It sent one segment a request, 30 or 55 times, where 3 requests are usual. This engine takes 70 ms for any request, and a crowd's queries were being cut up alike. |
| F | 11 queries with 600 ms got `no_lease`, with no fault of a router or a member. The manual's causes do not include this one. | **The product's,** on a busy machine | A router asks for one lease at a time, and queries that wait keep no order. In the case that was traced through the store's log, each request took about 100 ms, and later queries were served first. Its version had ended, so the right reply was another refusal. The rest have the same error and named earlier versions too, but were not traced so far. |
| G | A query with 40 ms was refused for `timeout` after 18 ms. | **The product's,** on a busy machine. The cause is from reading alone. | No engine was asked. A router counts a timeout from the start of its loop's turn, so a stall within a turn is charged to a query that arrives during it. |
| H | Four SQL statements with 1.5 s timed out, with no fault of a node that they use. | The machine's | Three were sent in the load's first 0.4 s, on cold workers, when others took 1.3 to 4 s. The fourth's kind had a median of 144 ms, which rose to 1,032 ms over the next 30 s, at a load average of about 170. A quick kind's rose fourfold. |
| I | A router with `--tables` gave `no_lease` to four named queries on other tables, and not `table_not_followed`. | The checker's | The version is sought first, and the manual gives reasons no order. The check already allowed `version_gone`. It now allows `no_lease` for a named version, and has a plant. |

The checks for E to H are unchanged. One old plant made the checker crash on the first record, by giving a move's id to another version. It now takes the id of a change of settings.

**More on E.** In the first 2 s after a router's start, 11 to 13% of the crowds' queries took over 18 requests. After 10 s, 2 to 3% did, and with no restart under 0.5%.
We first suspected the new wait behind a query's own pieces, but that needs 32 at one server, and the first query had about 10. Side by side for 90 s, at a load average of about 50, 98b68503 and the build from before these fixes had 4% and 2%, and neither failed a query.
That one pair is too few to compare them. The [known issue](../README.md#known-issues) of kinds that stay cut is close, but does not name a restart.

### The changed checks, read again

The excuses for a lost disk and for an engine that has just restarted fit the manual. The one for a lease is still wider than it: a named query under a fault is excused unless an earlier one shows that the fault ended in time.
On 922564fa, 1,019 were excused and 325 judged. The manual's sentence that allows this was added after the first record.

Of [what was not checked](#not-checked), only tokens over HTTP now are. Nor does the record check an operator's `cancel`, the state `unwatched`, or the dialect's numerics and times, which are all that changed after 98b68503.
