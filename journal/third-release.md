# The third release's last timings

Commit 287fea8, on an otherwise idle virtual machine with 32 AMD EPYC cores. The builds took turns, three times each, and figures are in the order of their seeds.
Every answer was checked, and there was no violation. Misses are in **bold**.

## Servers that take time

`experiments/follow-load PROGRAM groups 30000 30000`, with `SEED` 9101 to 9103, and no balanced rate for abcc96d. The work is four times slower, and figures are scaled back.
Each build's stubs use its own queue: abcc96d's serve in order of arrival.

| 30,000 a second | p99, ms | Worst second, ms | Missed | The load's p99 lateness, ms |
| --- | --- | --- | --- | --- |
| abcc96d, as placed | 150, 53, 87 | 183, 83, 137 | 105, 2, 23 of 113,000 | 1.2, 1.1, 1.2 |
| 287fea8, as placed | 78, 42, 43 | 90, 69, 83 | **196, 39, 47** of 113,000 | 4.7, 46, 52 |
| 287fea8, balanced | 13.5, 12.2, 12.2 | 18, 14, 14 | 99, 7, 13 of 427,000, counting the cold start | 19, 2.9, 3.3 |

As placed, the new build has the lower p99 but misses more, and we did not find why. The balancer took a third of a core and 308 MiB.
Over this part and the next, the host kept the cores waiting for 19, 8 and 11 s under abcc96d, and for 81, 40 and 92 s in the longer runs of 287fea8.

## One router on one core

`tidemark lab bench --scale 1 --pin CORE --duration 6s --warmup 2s --unwatched 0.9 --overload --binary PROGRAM`, on the same seeds, with instant servers.
*Merged* adds `--payload 256 --rows 10 --result 1024 --merge`. The two kinds ran side by side, on 16 cores each. No query was missed.

| Queries a second | CPU a query, µs: 287fea8 | abcc96d | p99, ms: 287fea8 | abcc96d |
| --- | --- | --- | --- | --- |
| 2,500, no payload | 224, 232, 252 | 228, 244, 252 | 2.9, 4.2, **7.1** | 3.8, 4.1, 3.3 |
| 5,000, no payload | 180, 180, 180 | 178, 186, 188 | 8.6, 6.8, 9.1 | 6.9, 8.5, 7.9 |
| 1,500, merged | 287, 327, 327 | 280, 320, 320 | 2.8, 3.2, **5.3** | 3.2, 4.1, 3.0 |
| 2,500, merged | 280, 276, 276 | 260, 276, 268 | **7.6, 6.0, 6.3** | 5.2, 5.0, 4.6 |

A merged query takes 0 to 8% more CPU, so the dearer merges of 591b795 did not cost whole queries a tenth. Their p99 at 2,500 a second is 1.2 to 1.5 times as long.
The top rates, 10,000 with no payload and 4,000 merged, have no figure for 287fea8: a limit of 100 s on each command ended all its runs, and none of abcc96d's.

## The baseline, and growing segments

The reference fleet with instant servers: `tidemark lab bench --scale 1 --rate 30000 --duration 8s --warmup 3s --unwatched 0.9 --overload`, with seeds 9201 to 9203.
All 330,000 queries of each run were complete.

| | p50, ms | p99, ms | p99 to acknowledge, ms | Cores that the host took |
| --- | --- | --- | --- | --- |
| [The baseline](baseline.md), by `--binary` | 3,533, 1,767, 2,204 | 4,800, 3,242, 4,245 | 13,557, 15,350, 14,171 | 0.6, 2.6, 3.2 |
| 287fea8 | 2.4, 12.0, 2.3 | 17, 69, 16 | 17, 113, 15 | 0.5, 5.0, 0.2 |
| 287fea8, `--growing 10000` | 15.6, 34.3, 4.2 | **103, 191, 45** | 44, 65, 31 | 3.5, 5.7, 0.8 |

The baseline starves the load generator, which sent 3.0 to 4.4 s late, so its waits are not the routers' alone.

With growing segments, the age of `progress` had a p99 of 123, 172 and 104 ms, and was at most 258, 434 and 177 ms, against a target of 1 s.
The queries' p99 was **6.1, 2.8 and 2.9 times** that without them, against a target of 1.1. We took no profile, so the cause is not known.
A query read 199 segments in place of 159, on as many servers, while routers and servers used no more cores. The host took more in each run with
growing segments, and the load left later (a p99 of 34, 68 and 16 ms, against 5, 37 and 4), so some of the gap may be the machine's.
