# Whole dashboards, at scale and beside OpenSearch

**Problem.** [The wider scan](wider-scan.md) had never met 100 million rows under faults, nor OpenSearch as one node.
The targets were 10,000 statements a second of the 35 kinds at a p99 of 25 ms, while five files are replaced and a server is dead for 5 s, and twice OpenSearch on eight panels.
Warming up under load took 22 to 38 s. Rates here are of an idle machine with 32 cores, which the load shares. Partial results were off. No answer was wrong.

## The mix

| Build | Peak a second | CPU in ms: gateways; servers | Calm p99 | Under faults |
| --- | --- | --- | --- | --- |
| With changes 1 to 4, seed 1 | 4,250 | 1.4; 5.3 | 59 ms at 2,130 | 45% of 2,130 refused |
| With 5 to 8 too | 12,570 | 0.65; 1.34 | 24 ms at 10,000 | 136 ms at 10,000, and a tenth refused just after. In the next run, 30% refused. |
| All ten, seed 6 | 208,861 of 228,758 failed in the 3 s with 128 clients, [probably as the run was being stopped](bugs/a-stopped-run-looked-like-a-collapse.md) | | Not reached | Not reached |
| The same with `--hedge-after 50ms` | 14,790 | 0.58; 1.08 | 14 ms at 10,000 | 22.6 ms at 10,000, all answered, and 20.9 ms just after. A second run was cut short by a time limit. |

They were not timed one by one at this size, since a run takes two minutes of an idle machine.

These later runs are all that were made of 5fb778b5 at this size. Each offered 10,000 a second. Waits are p99s in ms.

| Settings | Seed | Peak a second | Servers' CPU in ms, calm | Calm | Under faults | Until the last file was in use | Hedges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Defaults † | 6 | 12,870 | 1.31 | 21 | 86 | 170, and **400 of 92,167 refused** at `--max-statements` | 28,900 |
| Defaults † | 8 | 12,660 | 1.26 | 18 | 69 | 62 | 25,100 |
| `--hedge-after 50ms` | 8 | 14,100 | 1.10 | 15 | 28 | 32 | 2,800 |
| The patch below | 6 | 13,390 | 1.26 | 20 | 52 | 54 | 30,100 |
| The patch below | 7 | 13,640 | 1.28 | 21 | 38 | 68 | 23,800 |

† The machine's cores waited 21 to 23 s for their host in these, and 3 to 9 s in the others. So the differences overstate the gains.

Nothing else was refused, and DuckDB answered nothing after the warm-up. **The target is met when calm, and missed under faults.** New files took 4 to 18 s to come into use.

| | Change | Why |
| --- | --- | --- |
| 1 | A *census* counts many values in place | Sorting them for distinct counts and percentiles was 30% of a server's profile. |
| 2 | A variance comes of exact sums | `stddev_pop`, one statement in 100, went to DuckDB at some 60 ms. The others kept every value. |
| 3 | A cold server says that it lacks its share | The gateway asked the whole statement again, and the router went on preferring that idle server. Now it rests, and only its share is asked again. |
| 4 | A load starts on the formulas in use | A new file's were cold on both replicas. |
| 5 | Columns and formulas share one limit, and times have a step | [The columns did not fit](bugs/formulas-took-the-columns-memory.md). A row fell from 26 bytes to 22. |
| 6 | A cold server decodes its other files too | A replica may hardly be asked until its twin dies. |
| 7 | Close values are counted and not sorted, and a gateway reads only the bags that it shows | See the panels. |
| 8 | `ILIKE` skips folding and calls, and local days have one slot each | See the panels. |
| 9 | Blocks have sums | Adding up whole blocks was 6% of the profile, beside reading them. |
| 10 | Decoding takes a core in eight, and not in four for each load. Short texts have a small table. | The p99 rose from 20 to over 100 ms in each second with a load or a restart. |

**The roofline.** A statement's tenant and range have 430,000 rows on average, 18,000 at the median and 9.2 million at the p99. At about 2.5 bytes read for a row, 10,000 a second is 11 GB/s.
At 0.5 ns a row that is two cores, and the statement at the p99 takes 5 ms of one. So the rows are not the limit. After change 8, a statement took 2.0 ms in all, or 20 of the 32 cores:

| Where | Share |
| --- | --- |
| Servers: gathering codes and adding them to slots | 28% |
| Servers: bags | about 12% |
| Servers: reading the order's JSON | 5% |
| Servers: filters, groups, the collector and the network | about 22% |
| Gateways, where no function has over a fifth | 33% |

That leaves little for the faults. Each new file is checked and decoded on two to four servers, and a restarted server decodes 550 million values.
In the first troubled run DuckDB answered nothing, and the p99 was worst in the seconds of the first loads and after the server's return. In the second it answered 3,423, and we did not find which.

**Hedges.** The router takes statements that differ only in their numbers to cost alike, so it probably hedges just the largest tenants' scans. Its budget counts requests, and not their work.
With a tenth of the hedges, servers used 13% less CPU in one pair of runs. The default is unchanged: 50 ms missed the target too, and would leave a paused server's requests waiting that long.

`experiments/lost-hedges.patch` charges a hedge that loses for its time, and then spares requests whose server answers others and has no queue. In its simulated test, that cuts the waste from 44% of the work to under 8%.
**It was not adopted:** on the real mix it sent as many hedges as before. The cause was not found. On `choice simulate --shapes spread --work mixed`, seeds 11 to 15, it took the p99s from 6.6, 6.5, 7.1, 91 and 14 ms to 7.1, 6.5, 7.2, 60 and 23.
Without the condition on the queue they were 7.1, 6.6, 7.2, 168 and 14. What is left to try is to tell the router a scan's size, which servers know from their blocks' bounds.

## Eight panels

`peers panels`, in answers a second with 64 clients, on six cores.

| Panel | OpenSearch 3.5: cluster | One node | Tidemark: cluster | One server | Against the one node: cluster; one server |
| --- | --- | --- | --- | --- | --- |
| Plain | 1,840 to 2,089 | 3,017 to 3,883 | 4,815 to 6,116 | 9,723 to 11,938 | **1.5x**; 3.0x |
| Distinct counts | 516 to 597 | 1,348 to 1,447 | 3,232 to 3,560 | 4,054 to 4,322 | 2.5x; 3.0x |
| A percentile | 660 to 709 | 1,378 to 1,667 | 2,459 to 2,806 | 3,547 to 3,699 | **1.8x**; 2.5x |
| `CASE` | 1,645 to 2,002 | 3,417 to 3,808 | 4,882 to 5,283 | 8,827 to 9,004 | **1.5x**; 2.5x |
| `ILIKE` | 689 to 725 | 2,205 to 3,075 | 3,404 to 4,704 | 4,444 to 5,378 | **1.5x**; **1.7x** |
| Local days | 1,407 to 1,982 | 3,105 to 3,843 | 5,048 to 6,183 | 8,937 to 11,950 | **1.7x**; 3.5x |
| A lookup join | None | None | 3,774 to 4,097 | 6,940 to 8,113 | |
| The latest rows | 436 to 531 | 1,375 to 1,582 | 4,647 to 5,346 | 8,272 to 9,666 | 3.7x; 6.6x |

These are three runs of only 0.8 s each, in turn, on seed 6 and over HTTP. Ratios are of medians. OpenSearch had 50 s of load first, beside another job, and only estimates distinct counts and percentiles.
In an earlier run on seed 1, its one node reached up to a fifth more: 3,902, 1,542, 1,579, 4,002, 3,194 and 3,927 on the first six.
**Tidemark's cluster is under twice OpenSearch's one node on five panels:** its gateway has two cores, and a statement costs it about 0.35 ms. By reading, `ILIKE` is limited by trying each file's texts afresh.

Changes 7 and 8 took a panel's CPU, on one server, from 1.92 to 1.68 ms for distinct counts, 1.81 to 1.79 for percentiles, 1.72 to 1.19 for `ILIKE`, and 0.87 to 0.49 for local days. The first figures had two threads and the second six.

## Sixty kinds

`peers blend --rows 6000000 --seed 4`, one run of each build at the same time, on separate cores, after change 8.

| Over HTTP, a second | f8c79249 | This build | |
| --- | --- | --- | --- |
| The 40 kinds that were tuned for | 46 | 1,357 | 29 times |
| The 20 that were not | 47 | 393 | **8.4 times** |
| All 60, worked out from those | 46 | 747 | 16 times |

`IN (SELECT …)` takes 118 ms, which is 72% of the second part, and `ROLLUP` 27. Neither is scanned. Nothing was done for them.

At 98b68503 we ran it again on a new seed, 9, with three runs of each build in turn on an idle machine. Selections had been built meanwhile, with those two statements known, so **the second part is no longer held out**.

| Over HTTP, a second | f8c79249 | 98b68503 | Pair by pair |
| --- | --- | --- | --- |
| The 40 | 50, 50, 53 | 1,431, 1,568, 1,253 | 24 to 31 times |
| The 20 | 42, 48, 46 | 709, 634, 589 | 13 to 17 times |

PostgreSQL's port was within 16% of that. Every answer of the new build was right. The old one had one rounding wrong on that port, in each run.

## Wrong guesses

- **The first miss was the sorting.** That was the largest cost in a profile, but a profile of the scan cannot show that statements have left it. The run now counts DuckDB's answers.
- **`up` gives a pinned server all its cores.** It does not, so the first run of one server used two of six.
- **The gateway should remember which servers are cold.** Not built: the router already rests a server that lacks all that it was asked.
