# The first release's figures

This was the manual's page on performance at 00c2b0e, when stubs answered at once and queries had no payload. [Today's](../docs/performance.md) replaces it,
but not all of these have been measured again. Misses are in **bold**.

**Hardware.** Unless noted, one virtual machine with 32 AMD EPYC (Zen 5) cores and 128 GiB, Go 1.26, over loopback
without TLS. The load generator shares it. The *slower machine* has 32 Zen 4 cores. Both hosts have other tenants, so a core's speed
varies by up to 2x. Figures are single runs unless a range is given.

**Method.** Load is open loop, and a wait counts from when the query was due. Every answer is checked, and an incomplete
one is a miss. Runs at high rates check receipts from a tenth of the servers (`--unwatched 0.9`). The *reference
fleet* is 3 members, 40 routers, 600 stubs and 2.2 million segments, under 60 changes a second. [The lab](../internal/lab/README.md#workloads)
describes the mix and the shapes; the shape is `groups` unless another is named.

`experiments/reproduce FOLDER` takes about 35 minutes, and gives every one-machine figure for which no other command is
named. Its `fleet` and `drills` parts have the machine to themselves. `router`, `snapshots` and `store` then run side by
side on cores of their own, but share caches and the disk.

**Not compared.** Pinot's and Druid's brokers have not been run beside Tidemark. The comparisons are Go versions of
other designs, kept in [experiments](../experiments).

## The reference fleet

Part `fleet`: 12 s at each rate, after 4 s of warm-up. The target at 30,000 queries a second is a p99 of 5 ms and a p99.9
of 15 ms. No query failed in any row.

| Queries/s | Shape | p50 | p99 | p99.9 | Cores: routers, stubs, store |
| --- | --- | --- | --- | --- | --- |
| 15,000 | `groups`: 5.9 servers a query | 0.28 ms | 1.1 ms | 1.4 ms | 3.4, 3.3, 0.8 |
| 30,000 | `groups`, six runs | 0.32 to 0.37 ms | 1.3 to 1.5 ms | 1.8 to 7.8 ms | 5.4, 5.9, 0.8 |
| 30,000 | The same six with no changes | 0.33 to 0.35 ms | 1.3 to 1.4 ms | 1.7 to 2.1 ms | 5.5, 5.9, 0.4 |
| 30,000 | `wide`: 4.6 servers a query | 0.32 ms | 1.2 ms | 2.1 ms | 4.9, 5.1, 0.8 |
| 30,000 | `overlap`: 6.3 servers a query | 0.40 ms | 1.7 ms | 2.3 ms | 6.4, 6.9, 0.8 |
| 10,000 | `spread`: 14 servers a query | 0.49 ms | 1.5 ms | 2.2 ms | 4.4, 4.5, 0.8 |
| 30,000 | `spread` | 1.1 ms | 4.7 ms | 7.6 ms | 9.2, 10.5, 0.7 |

Changes may add 10% to the p99. In the six pairs they added 2% at the median, and from -4 to **20%**. A router peaks at 139 MB resident, a
member at 747 MB and a stub at 36 MB. The fleet is ready in 11 to 13 s.

**The slower machine misses,** because that load nearly fills it. Nine runs at 30,000 on `groups` had a p99 of **5.7 ms** (4.4 to 16), which is **38%** over
the same with no changes. [Most of that rise is the store competing for cores](changes-and-the-tail.md). `spread` saturated a Zen 4 machine, at **34 ms**:
[each request costs a wake-up](write-queue.md#at-low-rates-nothing-helped).

### Against the baseline

The command in [the baseline's entry](baseline.md), which checks every server's receipts. Three alternating
runs of it and of b0249cd, on the slower machine. That commit still had [longer feed batches](changes-and-the-tail.md#the-choice). Every answer was complete and right.

| p99: median (range) | Baseline | b0249cd |
| --- | --- | --- |
| 5,000 queries a second | 7.6 ms (7.3 to 46) | 3.4 ms (2.7 to 6.2) |
| 15,000 | 111 ms (55 to 817) | 4.0 ms (3.5 to 43) |
| 30,000 | 5,964 ms (2,430 to 7,579) | **64 ms** (9.7 to 252) |
| Routers' cores at 15,000 | 10.4 | 5.3 |

The host took cores away in two runs of each, up to 6.5 at a time; the low end of each range is the run in which it hardly did. At 30,000
the baseline also starves the load generator, so its figure is not the routers' alone.

## One router on one core

Part `router`; [its README](../experiments/querypath/README.md) lists the steps. *Capacity* is the highest of a rising
series of rates, 2.5 s each, with every query complete and a p99 within 10 ms, before two in a row fail. A lower rate
can have failed, so read it as an upper estimate. The *floor* is the same front and fan-out with its plans made beforehand.

![p99 wait against load in the first run, for the router, its floor and gRPC](latency.svg)

Each cell has two runs of one build. The second had the machine to itself, yet its cores were slower.

| | Target | `groups` | `wide` | `overlap` | `random`: 15 servers a query |
| --- | --- | --- | --- | --- | --- |
| p99 at 7,500 a second | 10 ms | 2.9, 4.6 | 5.0, 6.0 | 3.5, 5.9 | **11, 13** |
| Capacity | 7,500 | 22,109, 13,560 | 13,560, 10,619 | 19,566, 8,317 | 8,657, **5,310** |
| Share of the floor's capacity | 80% | 98, **68%** | **60, 68%** | **77, 47%** | **68%**, too noisy |
| Capacity on unary gRPC | half | 1,372; 700 | at most 1,372; 700 | 980; 500 | under 250 |
| `/v1/route` at 15,000 a second, p99 | 10 ms | 0.7, 1.4 | 3.3, 7.4 | 0.8, 3.2 | 5.1, 8.0 |
| 750 small queries a second beside whole-table queries, p99 | 10 ms | 2.9, 3.3 | 3.1, 3.8 | 3.2, 3.8 | 4.2, 4.7 |
| Beside a 20,000-segment replace | 10 ms | 1.7, 3.0 | 3.0, 3.2 | 3.0, 3.2 | 4.1, 4.3 |
| Beside a checkpoint every second or two: one run, of a later build | 10 ms | 6.4 | 9.4 | 2.5 | 7.0 |
| The busiest server slowed, paused or killed, at 0.9 of capacity: worst second's p99 | 25 ms, none failed | 12, **5,962 refused** | 13, 11 | **30**, 7.4 | 25, 15 |
| Twice the capacity offered: answered within 10 ms, over the capacity | 90% | 131, 103% | 133, 114% | 124, 115% | 110, 110% |
| Peak resident size, reached beside whole-table queries | 300 MB | 184, 192 | 207, 208 | 193, 196 | 265, 279 |

- At half of capacity, no server fault failed a query, and the worst second was within 16 ms. Hedges were at most 0.02%
  of requests. At 0.9, one fault in 24 had refusals, and [the core has nothing to spare there, fault or not](overload-and-hedging.md#when-to-start).
- Overload keeps more than the capacity because [narrow queries are favoured](overload-and-hedging.md#choosing-what-to-refuse). It is
  more answers, not more work.
- A write to a sleeping stub costs 13 to 25 µs, so [queries share writes](write-queue.md) as the load rises. That entry has the profile behind
  the share of the floor, and behind `random`.
- Each checkpoint [stalls a lone core once](feed-pacing.md#long-system-calls), for up to 20 ms.
- gRPC is held back by its tail. By CPU alone, 330 to 450 µs a query with replica groups, it would stop near 2,200 to 3,000 a second.
- One run of each, on a busy Zen 4 machine: under TLS, a p99 of 4.3 ms at 7,500 and a capacity of 17,315; on two cores, 34,560.

## Snapshots and plans

Part `snapshots`: a table of 400,000 segments, one core, seven shapes. The comparisons prune alike and their
answers are checked. They choose replicas by first fit, which is less work and uses a fifth more servers without groups.

| | Tidemark | Copy-on-write B-tree, by node size | Sorted array | Hash trie | Compressed blob |
| --- | --- | --- | --- | --- | --- |
| Bytes a segment, warm | 32 | 167 to 223 | 120 | 233 | 120 |
| One change | 4.5 µs, 3.1 KB | 7.7 to 9.4 µs, 3.9 to 12 KB | 14 ms, 19 MB | 3.8 µs, then 210 ms for the next plan | 83 ms, 61 MB |
| Plan a query of the mix | 1.5 µs | 4.2 to 6.7 µs | 1.8 µs | | |
| Plan the whole table | 0.26 ms | 5.3 to 15 ms | 0.94 ms | | |

| Measure | Target | `groups` | Worst shape |
| --- | --- | --- | --- |
| Bytes a segment | 48, or 32 plus a random name | 32 | 43 (`uneven`); 62 with 32-byte random names |
| After replacing every segment in random order | 1.25x those limits | 39 | 50; 62 |
| One change's time; its bytes, over the best B-tree's | 0.5 | **0.58; 0.78** | **0.63** (`overlap`); **1.13** (`random`) |
| One change at 4 million segments, over 40,000: time; bytes | 2 | 0.89; 1.15 | 1.56; 1.37 |
| Planning 400 segments, the sorted array's time over ours | 5 | **1.4** by time; **1.5** by time and partition | **0.7** (`uneven`) |
| The same, when the array chooses as few servers as we do | | 1.8; 2.1 | 1.15 |
| Planning 4,000; the whole table, by first fit | 5 | **2.2; 3.6** | **0.8** (`uneven`); **3.6**. Whole tables without groups: 7.7 to 18 |
| Allocations in a warm plan | 0 | 0 | 0 |
| Planning in a table ten times the size | flat | 1.08x | **1.3x** (`wide`), and up to **2.0x** on a busy machine |
| First plan after a change, over a warm one | 50 µs | 0.7 µs; p99 5.7 | p99 8.9 µs |
| Whole table after a change | 2 ms | 0.33 ms | 0.86 ms; up to **2.4** on a busy machine with its caches emptied |
| Allocated to load a checkpoint, over its final size | 1.5 | 1.07 | 1.07 |
| Garbage at 60 changes a second | 2 MB/s | 0.28 MB/s; no collection; 1.4% of a core | 0.37 MB/s. The blob: 647 MB/s and a whole core at only 14 changes a second, with 0.4 ms of pauses |

The journal has the profiles behind the misses: [planning](planning-cost.md), [choosing servers](few-servers.md),
[larger tables](table-size.md), [whole tables](whole-tables.md) and [changes](branches.md).

## Faults

Part `drills`: the reference fleet at 10,000 queries a second. No run had a violation.

| Event | Target | Measured |
| --- | --- | --- |
| None: from an acknowledgement to the last router | p99 50 ms | 21 ms |
| The leader, or any member, is killed, paused or cut off | 2 s; no failed query | At most 23 ms; none of 540,000 failed. Changes resume in 0.7 to 2.0 s |
| The whole store is down for 30 s | stale by 10 s; fresh within 2 s of the quorum | None failed; stale by 9.93 s; fresh before the first new acknowledgement, 1.1 s after the members were started; nothing fetched; no server marked down |
| A router restarts with its checkpoint | 2 s | 0.29 s |
| 40 routers start with empty disks | 15 s; 4 snapshots; no election | 1.4 s; 1 snapshot (61 MB); no election; changes' p99 22 ms |
| A server dies | no failed query; one small change | None failed; one version down, and one back up |
| A third of the servers die, then return | right answers; no election; 2 s | Segments with no replica left were reported missing; no election; at most 136 ms |

**Soak,** on a Zen 4 machine. `tidemark lab bench --scale 0.02 --seed 101 --rate 400 --faults 250 --fault-kinds cut,pause --duration 30m
--store-flags "--log-keep 2000"` restarts nothing, so that a leak would show. It had no violation. Stubs (35 to 37 MB) and
members (92 to 104 MB) were level; a router rose from 45 to 47 MB, and was level for the last 10 minutes. Disks,
goroutines and descriptors levelled off. [The journal](soak.md) has each stretch. Another 30 minutes, with 400
faults of every kind, had no violation either.

The [independent audit](../test/audit/README.md), `go run ./test/audit -seed N -for 3m` with four seeds, recorded 256 faults,
247,000 queries and 16,600 changes, and found no violation. One of those seeds had just [found a bug](counting-once.md#what-went-wrong), now fixed.

## Headroom

Part `store`, on 17 cores.

| Measure | Target | Measured |
| --- | --- | --- |
| 20 million segments, 4 million in one table: a router under load | 2 GiB | 727 MB |
| A member at that size | 2 GiB | **2.3 GiB** resident. After 7 minutes of `lab write --rate 4000`, on 6 cores, **2.9 GiB**: 1.7 of its own, and 1.2 of etcd's mapped file, which the kernel can reclaim. [Tuning does not close that](member-memory.md) |
| p99 at that size, 3,000 queries a second on two routers | 1.2x the reference size | 2.14 against 1.42 ms: **1.5x**. With three runs on each cluster, 3.0 against 2.4: **1.3x**. A query has 7.0 servers against 5.9 |
| A router restarts from its checkpoint at that size (`--drill router-restart`) | 10 s | 2.6 s. That run's p99 was 75 ms |
| 6,000 changes a second for 10 minutes, 400 writers, 48 stubs | all acknowledged; p99 50 ms | All 3.6 million; p50 5.2 ms, p99 19 ms, at most 162. On 12 cores of a busy Zen 4 machine, the p99 was **128 ms** |
| Their lag, at two routers | p99 250 ms; 2 s | 62 ms; at most 160 ms |
| Their cost to a router; the store's database | 10% of a core; level | 7.6%, or 8.5% with the lag probes; level at 212 MB |
| 300 and 1,000 followers, 60 changes a second | 2 s; etcd's load flat; one core a member | At most 8 and 49 ms; 20 quorum reads a second at any number; 0.35 and 0.62 cores in all |
| The same at 6,000 changes a second | | At most 81 and 1,381 ms; 0.95 and 0.82 cores. With 1,000, the changes' p99 is **2.8 s** |
| 300 routers start with empty disks | 4 snapshots | 1 snapshot; 10.7 s, bound by the shared cores |
| 5, 20, 80 and 300 do, each able to send a snapshot in about 1.2 s | logarithmic time | 5.0, 10.9, 14.3 and 17.9 s; 1 snapshot each time |

The followers share one process with the writer; they hold no table, but receive and check every delta.

## Other paths

| Seconds | 220,000 segments | 2.2 million | 20 million |
| --- | --- | --- | --- |
| Import, with stubs confirming | 1.1 | 11 | 117 |
| Import again, with no difference | 0.26 | 2.9 | 37 |
| Export | 0.09 | 1.2 | 17 |
| Read half the log | 0.05 | 0.59 | |
| One change of 25,000, or 200,000, segments | 0.17 | 1.9 | |
| How long that holds up small changes | 0.05 | 0.57 | |
| Restart the whole store | 0.59 | 2.0 | 14 |
| Back up; restore and start | | | 6.8; 24 |

The first two columns are from part `store`. The last is the commands themselves, timed on a busy Zen 4 machine; its export,
restart and backup are from 1e509ad or just before.

## Separate machines

Virtual machines with 4 GiB a core: 2 cores for each member and router, 1 for stubs, and 4 for each `lab run`
[shard](../internal/lab/README.md#several-machines). They are joined by tunnels that use the machines' own cores, with a round trip of at
least 3 ms, and their processors differ by up to 2x. The tunnels, not Tidemark, set these waits, so each stands beside
the *bare echo* on the same machines: the same load and fan-out with no routing.

### Scaling

600 stubs, 2.2 million segments and 60 changes a second; 10 s after a warm-up. No run had a violation.

| Routers; stub machines | Offered a second | Not complete | p50, p99 | Echo's p50, p99 | p99 over the echo's | Cores: routers, stubs, store |
| --- | --- | --- | --- | --- | --- | --- |
| 4; 12 | 3,000 | 0 | 3.2, 16 ms | 3.3, 13 ms | 1.2 | 0.6, 1.4, 0.7 |
| 16; 48 | 12,000 | 0 | 4.7, 31 ms | 5.0, 41 ms | 0.8 | 2.9, 4.4, 0.8 |
| 64; 192 | 48,000 | 0 | 8.2, 55 ms | 10, 65 ms | 0.8 | 14, 12, 0.8 |
| 4; 12 | 8,000 | 0 | 25, 327 ms | 22, 126 ms | **2.6** | 1.2, 2.0, 0.5 |
| 16; 48 | 32,000 | 0 | 52, 204 ms | 55, 182 ms | 1.1 | 4.9, 5.6, 0.8 |
| 64; 192 | 128,000 | 0 | 60, 214 ms | 87, 803 ms | 0.3 | 18, 15, 0.9 |
| 4; 12 | 14,000 | 0 | 70, 634 ms | not run | | 0.9, 2.0, 0.5 |
| 64; 600 | 224,000 | **477 refused** of 2.7 million | 191, 479 ms | not run | | 22, 18, 1.0 |

Sixteen times the routers answered sixteen times the queries, at each of three loads a router. That is not capacity at a p99
of 10 ms, which the echo did not reach here either. **300,000 a second was not run.** A router used at most 218 MB, a member
681 MB and a stub 37 MB. The longest lag was 794 ms.

### The reference fleet, a machine for each node

643 machines and 16 for load, at 30,000 queries and 60 changes a second. The target is no violation, and a p99 within
1.5x the echo's. The busiest routers' machines were full, though a router itself used 0.2 cores.

| Run | Queries | Not complete | p50, p99 | Longest lag | Violations |
| --- | --- | --- | --- | --- | --- |
| Bare echo, 30 s | 1.2 million | 0 | 16, 286 ms | | |
| No fault, 30 s | 1.2 million | 0 | 13, 118 ms: 0.4x the echo's | 335 ms | 0 |
| Power lost on the leader, then on 5 servers; 4 routers cut off; power lost on the whole store | 3.4 million | 0 | 8.8, 139 ms | 476 ms | 0 |
| 12 routers cut off, and healed while the whole store is without power | 3.0 million | 0 | 8.4, 71 ms | 235 ms | 0 |

The fault runs are from d5f0e89, on other machines than the first two rows. Two earlier ones
[had violations](separate-machines.md), and led to fixes. Every router was fresh within 1.2 s of a member
serving. Routers used 8 cores in all and up to 191 MB each, stubs 12 cores and 36 MB, and members 0.9 cores and 726 MB. Forty
empty routers were all ready in 5.2 s, for one snapshot from the store.

The members took **12.5 s** from starting to serving, where the lab allows 10. That passed only because faults at this size
are timed loosely: with their true times, **80,000 and 102,000** rightly marked stale answers count as unexplained.
It is [fixed](store-restart.md), and measured only on the 18 machines below.

### Partitions, power and dates

3 members, 4 routers and 24 stubs on 19 machines, with 110,000 segments. In 275 s at 1,500 queries and 60 changes a second,
they met 9 partitions of the store or of routers from it (4 of them one-way), a one-way loss of a server's replies,
7 losses of power, and jumps of the date by an hour either way. There was no violation in 412,000 queries, all 16,551 changes were kept, and the
longest lag was 644 ms.

The reference fleet's 643 processes on 17 machines, and one for load, met both schedules above at 1,500 queries a second,
then one-way partitions and jumps of the date. With every fault timed to a second, there was no violation in 384,000 queries.
Six were incomplete, while 60 servers were without power. The store served within 3.0 s of starting. With ten routers on each
two cores, the longest lag was 1.6 s.
