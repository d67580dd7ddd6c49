# What a request costs on one machine

## The problem

`lab bench --scale 1` had become slower than at 00c2b0e, and [an earlier look](counting-the-link.md#why-one-machine-is-slower-than-at-00c2b0e) found no cause. At 30,000 queries a second its
32 cores are full, so a tenth more CPU multiplies the wait. We therefore compared CPU for each query, by role, from the scheduler's counts and from `perf`.

Figures are from 32 virtual AMD EPYC cores that ran nothing else, unless they are marked *busy*. Every answer of every run that is quoted was complete and right.

## What did it

| Cause | Costs each query | Now |
| --- | --- | --- |
| [Bands](bands.md): a query reaches 7.9 servers, not 5.9 | About 310 µs and 5.5 packets, at 10,000 a second | Stays |
| Stubs' own work: reading names for receipts, and an allocation for each request | With the next row, 110 µs: 587 against 477, at 20,000 a second | Cut |
| A data server's fair queue, its meter of heat, and its copy of each request | About 45 µs | Stays |
| The router's own code: prices, admission and accounts | 60 µs: 149 against 89, at 20,000 a second | Stays |

The sender is not a cause: it takes 135 µs with either build's nodes. Nor are hedges, at under 0.4% of requests, or the feed, at 12 µs against 7. A router's writes and reads are as many as before, and it makes
two more system calls for each query, to delay acknowledgements (*busy*).

No function stands out, because the cost is in memory. A process that wakes for one request finds nothing in its caches, and single loads in a stub cost 0.3 to 0.5 µs each.
So each structure that a request touches has a price, however little is done with it.

## What was changed

Both changes are in the stub. **They make the lab a better instrument, and do nothing for a real engine.**

| Change | Alone, at 20,000 a second |
| --- | --- |
| Receipts name their new ids in the journal's order, so that one read serves many. Each id had cost a read and several allocations, on the stub's only processor. | Receipts' share of the profile fell from 71 µs to 21, in runs of unlike length. Switched within one run, stubs took 620 µs against 647. |
| A timer's closure had put every request's payload on the heap. | All allocation had been 18 µs of the profile. Not timed alone. |

00c2b0e's `lab bench --scale 1 --seed 7311 --duration 6s --binary BUILD` drove every build, in turn, so there are no bands. Each figure is one run.

| | 00c2b0e | Before | After |
| --- | --- | --- | --- |
| At 10,000 a second: median, ms | 1.00, 0.81 | 1.09 | 0.96, 0.93 |
| p99 | 5.1, 3.3 | 5.0 | 3.7, 3.6 |
| Stubs' µs a query | 657, 561 | 761 | 611, 603 |
| Routers' | 471, 380 | 520 | 469, 470 |
| Hedges | 219, 63 | 1,386 | 527, 439 |
| At 30,000: median | 3.1, 2.0 | 9.4, 27\* | **7.6, 10.7\*** |
| p99 | 30, 15 | 61, 157\* | **53, 73\*** |
| A change's median | 8.2, 7.0 | 13.9, 19.6\* | 12.3, 14.0\* |

The host stole over two cores from the starred runs, and 0.4 to 1 from the others at that rate. So at 10,000 the two builds' ranges now overlap. At 30,000 **the first version is still far quicker.**
With bands, as this build's lab runs by default, the median at 10,000 is 1.22 ms and the p99 4.1. At 30,000, before the changes, they were **56 and 223 ms** in one run, with two cores stolen.

## What lost

Unless marked, each was switched on and off every 3 s within one run, with bands. Calm periods of the run at 20,000 had medians of 2.1 to 2.9 ms.

| Option | Result | Why not |
| --- | --- | --- |
| Wake only for the reply that should come last ([patch](../experiments/querypath/await-last.patch)) | On timed stubs at 500 a second: 3.6 switches a query against 5.1, and 505 to 525 µs against 536 to 548. The p99 was 10.3 to 11.0 ms against 9.6 to 10.4. | It saves an idle router's time with the tail, probably since notices of queues are read late. A busy router gains nothing. |
| Prefer a server that was heard within 38 ms | 22.5 packets against 24.4 on instant stubs, at the same CPU. None fewer on timed ones. | Real work outweighs the discount. |
| Each router prefers its own replicas | 23.0 packets, at the same CPU | The same. |
| All routers prefer the same replicas | Stubs take 45 µs less, and the median is 1.8 to 2.0 ms | It gains by loading one replica of three, which suits only this benchmark. |
| Stubs under `SCHED_BATCH`, so that one that wakes takes nobody's core | 70 µs less in all, and a median of 1.3 to 1.8 ms | It changes the lab's machine, not the product. It shows what sharing cores costs. |
| Leave quiet connections to acknowledge at once | 1.5 to 2.7 more packets, at the same CPU | |
| Huge pages for heap and code (*busy*; builds side by side) | 0 to 4% of a router, and 7% of a stub | That is little for more memory, and one kernel refused them for code. |
| Load a plan's connections together, before the first is used (*busy*; the same) | 382 µs against 381 | |
| Bands of four days | 6.7 servers a query on instant stubs. Simulated with work, a balancer and links of 2 ms: as many requests, and a p99 2 to 11% longer. | Long requests are cut anyway. |

We had expected the runtime's monitor thread to be the next gain. At 500 queries a second it is about 1% of a router.

## Retries with no fault

They showed again, up to 496 in a run, and only on starved machines. In the two runs where we read the cause, each (4 of 4, and 11 of 11 with stubs starved on purpose) followed 150 ms of silence from a server.
That is the rule at work. The earlier 7,547 fit it, since stubs need 14 cores at 30,000 a second and had 14, but that run was not repeated.

## Where the time goes

A router at 500 queries a second, with 600 timed stubs (`--scale 0.3 --servers 600 --routers 12 --rate 6000 --server-flags=--work=reference`). A query makes 8.6 requests to 7.3 servers.

| µs a query | Takes | Limit | What stands in the way |
| --- | --- | --- | --- |
| Writing: waking the receiver | 115 | 0 on separate machines | On loopback the sender interrupts a halted virtual core. |
| Writing: TCP, at both ends | 102 | The same, while each server needs a write | Queries 2 ms apart share none. |
| Sleeping and waking | 59 | An estimated 25, at two wake-ups | Replies must be read as they come. |
| Reading | 32 | The same | One for each reply. |
| The rest of the kernel | 40 | Not known | Interrupts, and the runtime's preemption of the loop. |
| Planning | 40 | 2 to 18, with [warm caches](bands.md#at-the-full-size) | Misses, which the scan already overlaps. |
| Replies; requests; the answer | 39; 20; 19 | Not known | Misses. No function has over 5. |
| All else of ours and the runtime's | 85 | Not known | The same. |
| **In all** | **551** | **204 to 318,** for [a C program](router-cost.md#on-servers-that-take-time) that asks six servers | The kernel alone takes 348, so 250 is out of reach on loopback. |

The whole machine, with instant stubs and bands at 20,000 a second, before the second change:

| µs a query | Kernel | Outside it | In all |
| --- | --- | --- | --- |
| Routers | 306 | 157 | 463 |
| Stubs | 349 | 270 | 619 |
| The store and the sender | | | 145 |

The machine was full once its processes had about 25 cores, which at 30,000 a second is 830 µs a query. The kernel's part of routers and stubs, the store and the sender take 800.
**So a median of 1.2 ms at that rate needs fewer requests, or more cores.** Code that took no time would barely fit.

## A comparison that showed nothing

We ran `lab bench --scale 1 --seed 9107 --rate 10000,20000 --duration 8s --warmup 3s --overload` on f8c79249 and 61379a45, three times each in turn. The machine ran nothing else, but its host kept its cores waiting for 170 to 880 s in each run.
Every answer was complete and right. The waits measure the host.

| Median; p99, ms | f8c79249 | 61379a45 |
| --- | --- | --- |
| 10,000 a second | 3.4, 1.0, 3.1; 92, 5.6, 112 | 1.4, 43, 5.0; 34, 438, 81 |
| 20,000 | 138, 691, 18; 584, 2,015, 367 | 33, 141, 6.3; 644, 836, 106 |

## Three builds afresh

Each build ran its own `lab bench --scale 1 --seed 8203 --rate 10000,30000 --duration 5s --overload`, on 32 cores that ran nothing else. c1d96494 took turns with each older build, three runs each, so it has six.
It carried [a patch](../experiments/tiles.patch) that was switched off. Every answer was complete and right, and none was refused.

| | 00c2b0e | f8c79249 | c1d96494 |
| --- | --- | --- | --- |
| Servers a query | 5.9 | 5.9 | 8.0 |
| At 10,000 a second: median, ms | 0.83 to 0.89 | 0.94, 0.97 | 1.15 to 1.19 |
| p99 | 3.5 to 4.6 | 4.0, 4.2 | 3.7 to 4.1 |
| Hedges | 67 to 115 | 844, 952 | 368 to 438 |
| A change's median | 4.3 to 5.0 | 5.9, 6.5 | 5.3 to 5.6 |
| At 30,000: median | 1.4 to 1.9 | 4.9 to 6.8 | **12.6 to 16.4** |
| p99 | 7.2 to 10.8 | 68 to 106 | **62 to 84** |
| Hedges | 240 to 287 | 1,117 to 1,356 | 184 to 584 |
| A change's median | 5.5 to 6.2 | 11.4 to 13.0 | 11.4 to 13.3 |

One of f8c79249's runs at 10,000 is left out, since the host stole a core: it gave 1.09 and 5.4 ms. From no other did it steal over 0.34.
Hedges are under 0.3% of requests in each.

An earlier three turns met more theft, which voided two of f8c79249's runs at 30,000 (13 and 25 ms at the median). The third gave 5.9 and 123 ms. c1d96494 gave 15 to 26, and 74 to 144.
With `--band -1` it gave 5.3 to 11.6, and 31 to 77. So **bands are only part of the loss:** without them the machine is still full, as it is under f8c79249.
A layout in [tiles](tiles.md) gave 1.0 to 1.2 ms, and 3.2 to 6.6, but the product cannot yet place segments so.

Then f8c79249 and d24cee1d took three turns with each role on its own cores (`--split server=14,router=12,load=4,store=2`). Every answer was again complete and right, and the host stole at most 0.8 of a core.

| | f8c79249 | d24cee1d |
| --- | --- | --- |
| At 10,000 a second: median; p99 | 0.74 to 0.81; 4.3 to 5.1 | 0.94 to 0.98; 3.5 to 4.0 |
| Hedges; a change's median | 2,053 to 3,431; 8.3 to 9.3 | 392 to 1,120; 6.9 to 7.4 |
| At 30,000: median; p99 | 1.7 to 4.7; 14 to 151 | **3.7 to 7.7; 30 to 63** |
| Hedges; a change's median | 11,505 to 15,047; 12 to 23 | 5,042 to 8,571; 11 to 16 |

On shared cores in the same turns, d24cee1d gave 1.17 to 1.30 and 3.9 to 4.5 ms at 10,000. At 30,000 it gave **16 and 80, and 33 and 179** with 0.64 of a core stolen. The third run lost three cores, and is void: 50 and 334.

At 922564fa, one run of `lab bench --scale 1` with its defaults, on another idle machine, had a median of 7.8 ms and a p99 of 41. All 659,976 answers were complete, with no violation.
