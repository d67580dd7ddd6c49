# Runs that the manual no longer lists

The manual keeps today's figures. These are earlier runs from its page on performance, which has [the method](../docs/performance.md).

## Placement on real processes, before the query path's last deletions

**On one machine.** `experiments/follow-load` slows the work and lowers the rate alike, which gives servers the same load. Figures are scaled back. The builds took turns,
three times each.

| p99, ms | This build, balanced | The last release, as placed |
| --- | --- | --- |
| 30,000 a second, work 4x slower | 13, 12 and **38**; 5 to 43 of 390,000 missed, counting the cold start | 72, 44 and 81; up to 11 of 112,000 missed |
| 60,000, work 4x slower | **3 to 9% missed**: the machine's cores are full | 3% missed |
| 60,000, work 8x slower | 13, **453** and **610**; **0.3 to 1.8% missed**, counting the cold start | 3% missed |
| 80,000, work 8x slower | 12, 12 and **134**; none, 1 and **1.2%** missed | |

In the slow runs of the first and the last two rows, the host kept the machine's cores waiting for 188 to 227 s in all, and the load left up to 2.8 s late.

**On 184 separate machines**, joined by tunnels that use their own cores. The *bare echo* is the same load and fan-out with no routing and no work. Rates include the load tool's probes. One run each:

| Queries a second | Work | p99, ms | Refused | Echo's p99 |
| --- | --- | --- | --- | --- |
| 51,000, as placed | `reference` | 699 | 0.7% | 87, at 30,000 |
| 50,000, balanced | `reference` | 67 | None | 87, at 30,000 |
| 62,000 | `reference` | 99 | None | 89, at 60,000 |
| 75,000 | `reference` | **1,687** | **0.2%** | |
| 22,400, which stands for 90,000 | 4x slower | 75, or 19 scaled back | None | |
| 31,000, for 125,000 | 4x slower | 125, or **31** | **105** of 616,388 | |
| 37,600, for 150,000 | 4x slower | 360, or **90** | **4** of 887,675 | |

## The store, at abcc96d

**A store outage.** The reference fleet ran under TLS on 24 machines at 3,000 queries a second, and all members were killed for 30 s. No query failed.

| Measure | Target | Measured |
| --- | --- | --- |
| p99 through the outage and the return, over calm | 1.2 | **1.5**: 35 ms against 23 |
| From the members' start until routers are fresh and changes acknowledged | 3 s | 1.9 s |
| Until the backlog of 1,800 changes is gone | 5 s | 2.9 s |

**A long run.** `experiments/soak FOLDER` makes 1.17 million changes, then 60 a second for 30 minutes, with default settings. A member's folder stayed at
345 MiB and its resident size near 580 MiB, and no compaction queued behind another. [The journal](unattended.md) has each stretch.

### Headroom

| Measure | Target | Measured |
| --- | --- | --- |
| A member with 20 million segments, offered 6,000 changes a second (`lab write`, busy) | 2 GiB | 1.8 GiB, at the **3,600** a second that it took; **2.0** as a new leader |
| A member with a `content` and a `uri` on 2.2 million segments | 915 MiB | 862 MiB; **1,151** with random URIs |
| 6,000 changes a second with 1,000 followers on 20 machines, under TLS: p99 to acknowledge | 50 ms | **127 ms**; 45 to 165 with no followers |
| Their lag, to each machine's last follower | p99 250 ms; always 2 s | p99 169 ms on the median machine, and **over 250 on three**; at most 1.8 s |
| The same with 50 followers paused and 50 killed | 2 s for the rest | At most 0.9 s |
| How long a 60 MiB change holds up another (busy) | 2 s | 1.9 to **3.3 s**; up to **7.7** beside a starved router |
| Creating or dropping a table among 100,000, over among 100 (busy) | 2 | 1.2 |
| Growing from three members to five, and back | No failed change | None of 39,837 |

[Benchmarks](../experiments/benchmarks.md#the-store) has the commands.

**All of the headroom at once** has **not been shown**. [The one attempt](whole-headroom.md) gave no wrong answer and lost no change, but refused 0.8% of 300,000 queries
a second and took 3,800 changes a second.

## Comparisons between earlier releases

"This build" is the one that was then in work: a98e576 or a little later.

`tidemark lab bench --binary BUILD --scale 1 --rate 5000,15000,30000 --duration 8s --warmup 3s --unwatched 0.9 --overload` runs the reference fleet on stubs that answer at once.
The builds took turns on three new seeds, and every answer was complete and right. A star marks a run in which the host stole over half a core. At 30,000 the machine is nearly full.

| p99, ms, at so many a second | [The baseline](baseline.md), which is the first design | 97b36fe6 | This build |
| --- | --- | --- | --- |
| 5,000 | 6.4\*, 10.9\*, 4.0 | 2.9, 2.8, 2.7 | 3.1, 2.8, 2.8 |
| 15,000 | 57\*, 282\*, 37 | 3.7, 4.9\*, 3.5 | 3.7, 4.4\*, 5.2\* |
| 30,000 | 3,282, 2,363, 2,621 | 16, 82\*, 17 | **19, 96\*, 73\*** |

At 5,000 a second, routers use **9% more CPU** than 97b36fe6's. [The journal](small-queries.md) says where it goes.

With `tidemark lab bench --scale 0.1 --routers 4 --rate 10000 --changes 60,1500 --duration 10s`, three runs each in turn, a query's p99 is **2.6 to 2.8 ms** against 97b36fe6's 2.1 to 2.6.
At 1,500 changes a second it is **3.3 to 3.7** against 2.9 to 3.2. That leaves out runs in which the host stole whole cores.
[The journal](cost-of-recording.md) has each run.

`experiments/changes/run.sh OLD NEW` times changes. These are three runs each, in turns, on an idle machine. That build also had convoys, which this one lacks. [The journal](path-of-a-change.md) explains them, and the misses.

| Measure | 97b36fe6 | This build | Target |
| --- | --- | --- | --- |
| The median at 60 a second; at 1,500 | 6.0 to 6.4 ms; 7.7 to 7.8 | **4.3 to 5.1 ms; 4.7 to 5.7** | Half |
| The p99 at 6,000 a second with 1,000 followers, all on six cores | 0.7 to 2.1 s | **330 to 460 ms** | A fifth, and 250 ms |

With 20 million segments, by `experiments/import-restart`, an import takes **117 s**, against 224 with two parts in flight. Beside other writers it keeps to two.
A member restarts in **2.7 to 3.5 s**, and a router in 1.3 to **2.8**. [The journal](faster-imports-and-restarts.md) has the targets.

Real processes on one machine, taking turns with abcc96d, three runs each. `experiments/follow-load` slows the work and lowers the rate fourfold, which gives servers the same load; its figures are scaled back.

| | a98e576 | abcc96d |
| --- | --- | --- |
| p99 at 30,000 a second, balanced | 12.2 to 13.5 ms; 7 to 99 of 427,000 missed, counting the cold start | |
| The same, as placed | 42 to 78 ms; **39 to 196** of 113,000 missed, on a noisier host | 53 to 150 ms; 2 to 105 missed |
| One core, instant servers, 5,000 a second: CPU a query; p99 | 180 µs; 6.8 to 9.1 ms | 178 to 188 µs; 6.9 to 8.5 ms |
| The same at 2,500, with payloads and `merge` | 276 to 280 µs; **6.0 to 7.6 ms** | 260 to 276 µs; 4.6 to 5.2 ms |

With instant servers at 30,000 a second, that release's p99 was 16 to 69 ms.
With 10,000 growing segments (`--growing 10000`) it is **45 to 191 ms**, where the target was 1.1 times, and a row can be queried within 0.43 s. [The runs](third-release.md).
