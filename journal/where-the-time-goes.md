# Where the time goes

## The questions for separate machines

[An earlier run](five-times-the-fleet.md) failed 4.7% of 100,000 queries a second with no fault, and could not say why. One machine cannot answer that: it has no network, and the fleet needs about 150 cores.

1. At the reference size, on 25 machines: at what rate does a machine of routers give out? [Answered apart](choosing-a-router.md): when its host starves it, and it still gets an even share.
2. With machines sized by that, where does the whole target's time go, when calm and through faults?

## The method

`lab fleet` with `experiments/fleet/target.json`, as it was at each commit. The first table had 3,000 servers, 60 routers, five members, 20 million segments in 5,000 tables, moving heat, the balancer and 1,000 changes a second.
It took 151 virtual machines of four to eight cores. Their packets go through a tunnel of two threads, whose least round trip is about 2 ms. Hosts stole 8 to 13% of most roles' cores, and up to 59% of one machine's.
So by the lab's own rule these waits also measure the hosts. Every answer, receipt and change was checked.

Each answer brings its `timings`, which divide its wait along the path of its last result. Machines' figures are the kernel's, for each second. Packets in the report include the tunnel's own.

**The limits.** A query needs two round trips and its longest request's work: 4 + 2 ms for the typical one. For the slowest 1%, a simulated router that knows every server's queue has a p99 of 10.3 ms, so about 14.
A change needs three round trips (to the leader, to its servers, to a quorum) and two syncs of under 1 ms: about 8 ms. A router's start needs one unhindered fetch. The limits of an import and of a member's restart are earlier estimates, which we did not count again.

## The first table

At f4d2a665. One run of each.

| Phase | Took | Limit | Half; 90%; the last | Up to the 90%, machines were | The last were last because |
| --- | --- | --- | --- | --- | --- |
| Import 20 million segments | 246 s | 36 s | One writer: 134; 211; 246 s | Not measured | 28 s went to reading the file before any was sent. It then went at an even 100,000 a second. |
| 60 routers start at once | 36 s | 6 s | 22; 24; 36 s | Waiting 75% for a turn to fetch, and fetching 25% | Their own fetch from another router took 10 to 18 s, against 6 |
| Queries, 100,000 a second for 20 s | p50 36 ms; p99 456; 0.018% refused | 6; 14 ms | Machines of routers by p99: 442; 513; 650 ms. Of servers: 167; 276; 710 | Routers': 18% computing, 31% sending, 12% stolen, 39% idle. Servers': 22, 35, 12 and 31, of which 1 awaited a disk | **More work:** a few hot servers' queues. The worst machine of servers had only 6% stolen. |
| Queries, 60,000 a second, before any fault | p50 9.2 ms; p99 48 in the median second | 6; 14 ms | Routers: 38; 59; 107 ms. Servers: 45; 56; 193 | Routers': 13, 27, 8 and 52. Servers': 16, 30, 9 and 45 | **Slower machines:** 33% and 41% stolen |
| Changes, 1,000 a second, beside 100,000 queries | p50 132 ms; p99 498 | 8 ms | One leader | It used 2.3 of 8 cores. Of a change's mean of 161 ms there, servers' confirmations took 31, and an append 8 | **Waiting for others.** The other 122 ms were not divided until the second run. |
| Changes of 20 ops, 1,000 a second for 60 s | 350 a second; p50 53 s; 28,941 never acknowledged | 8 ms | One leader | Members used 10 of 40 cores | The same. It began on a backlog from the outage. |
| The store returns after losing power | 18 s to its first steady changes; the backlog was not gone 19 s later | 2 s | Members loaded the log in 9.6; 10; 10 s | Not measured | Two leaders in a row were busy enough to look slow, and were replaced |

"Sending" is the time in use outside our processes, which is nearly all the tunnel's. Our own system calls count as computing.

A complete answer's steps, as means in milliseconds:

| | In all | Client's link | Router | Earlier requests | Server's link | Server's queue | Work |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 a second: typical | 35.7 | 8.9 | 1.7 | 3.1 | **18.6** | 0.5 | 2.8 |
| The slowest 1% | 546 | 15.9 | 5.1 | 14.2 | 24.8 | **484** | 2.0 |
| 60,000 a second, outside faults: typical | 9.0 | 2.7 | 0.3 | 0.1 | **4.0** | 0.0 | 2.0 |
| The slowest 1% | 474 | 3.9 | 0.5 | 37.4 | 28.1 | **402** | 2.7 |
| While a zone is lost: typical | 13.2 | 3.6 | 0.5 | 0.4 | **6.5** | 0.1 | 2.2 |
| The slowest 1% | 296 | 16.5 | 17.2 | 42.8 | 36.9 | **177** | 5.9 |

The faults ran at 60,000 a second, since at 100,000 one sampled tunnel was 60 to 70% busy with every zone there. All seven happened, with no violation in 26.7 million answers and 440,758 changes.
6,565 queries were refused, each for a full server: 5 while the zone was lost, 2,845 as routers restarted, and 3,378 while the store worked off its outage's backlog.

## What that says to do

1. **The typical query waits for the network,** at 3 to 9 times its least round trip once tunnels are busy. Each query reached 8 servers with 10 requests. Send fewer packets.
2. **The slowest wait in a hot server's queue,** in a fleet that is mostly idle. The balancer took 0.9 of a core, and its copies waited behind other changes.
3. **Changes wait,** on a leader with cores to spare. Change how its steps coordinate.

## The question for a second run

Do the fixes since then remove the hot servers' queues, and does the fleet hold 100,000 a second through the faults? A lost zone gives each tunnel half as much again, so this needs half as many machines again, of three cores.
It also divides a change's wait by step, which the first run could not.

## The second table

At 95dd8499, with 90 routers on 220 machines, all at 100,000 queries a second. One run. The import and the routers' start ran on a7b4cf1e, and every node was then restarted on the later build.
The machines, their number and the rate of the faults all differ from the first table's, so **neither table shows one change's gain**. Hosts stole 4 to 11% of each role's cores.

| Phase | Took | Limit | Half; 90%; the last | Up to the 90%, machines were | The last were last because |
| --- | --- | --- | --- | --- | --- |
| Import 20 million segments | 258 s | 36 s | One writer: 141; 218; 258 s | The leader used 3 of 8 cores, and a part took 180 ms to commit | Few parts are in flight, so that a resumed import repeats little. 41 s went to reading the file. |
| 90 routers start at once | 43 s | 8.5 s | 33; 36; 43 s | Waiting 75% for a turn, and fetching 25% | A fetch of 17 s |
| Queries, the 40 s before any fault | None refused. p50 25 ms; p99 128 in the median second, and the echo's 167 | 6; 14 ms | Machines of routers by p99: 85; 360; 1,486 ms. Of servers: 382; 417; 823 | Routers': 18% computing, 39% sending, 5% stolen, 38% idle. Servers': 21, 43, 10 and 26. A thread waited for a core for 41% and 56% of the time. | **Slower machines:** 28% and 48% stolen |
| Queries, the whole run | **0.8% refused;** p99 1,321 ms, and the echo's 231 | 14 ms | | | **More work:** all but 4 of 352,817 met a full server |
| Changes before any fault | p50 157 ms and p99 405, in the median second | 8 ms | One leader | Of a mean of 182 ms: **85 for the slowest router**, 67 to commit (28 for servers, 13 to append), and 30 for three rounds among members | **Waiting for others:** the worst of 90 routers, each time |
| Changes of 20 ops | 580 a second; p50 30 s; 2,972 never acknowledged | 8 ms | One leader | It used 4.6 of 8 cores: 27% collecting, and 14% on a checkpoint. A commit took 1.9 s, with 579 ms for servers and 186 to append. | It began on the outage's backlog again |
| The store returns after losing power | 15 s to its first steady changes | 2 s | Members loaded the log in 10; 14; 14 s | Not measured | The lead changed once more |

| A complete answer, mean ms | In all | Client's link | Router | Earlier requests | Server's link | Server's queue | Work | Refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Outside faults: typical | 25.2 | 6.8 | 1.0 | 0.2 | **13.2** | 0.5 | 3.5 | |
| The slowest 1% | 683 | 263 | 9.8 | 15.6 | 40.9 | **350** | 3.0 | 0.08% |
| A zone is lost: typical | 58.0 | 12.6 | 3.7 | 1.3 | **32.9** | 2.3 | 5.2 | |
| The slowest 1% | 1,009 | 26.2 | 150 | 170 | 63.3 | **597** | 3.2 | 0.5% |
| Servers restart: the slowest 1% | 1,107 | 13.1 | 3.9 | 65.0 | 39.2 | **982** | 3.4 | 2.1% |
| A zone's servers lose power: the same | 1,495 | 15.1 | 9.4 | 291 | 240 | **936** | 4.4 | 3.3% |
| The burst: the same | 1,221 | 22.2 | 3.0 | 98.0 | 29.1 | **1,065** | 3.9 | 1.7% |

All seven events happened, with no violation in 44.8 million answers and 467,755 changes. A query now makes 7.3 first requests and 0.1 moves, against 9.0 and 0.76. A router still takes 370 µs for it.

## What stands in the way

1. **A few servers are full, in a fleet with room.** The worst seconds for refusals are mostly those in which changes took over half a second, or a zone was away.
   That fits [the cause that we think it has](hot-servers.md): a new segment in a hot partition has three replicas until the balancer's change gets through. [Simulation bears that out](born-hot.md), and found the balancer slow too.
   A new segment is now born with its neighbours' replicas, which no run of this size has tried.
2. **We were wrong to give servers three cores.** A stub's work is a timer, and a late wake-up keeps its worker busy. The typical request's work took 3.5 ms, and 5 to 7 in faults, against 2.0 on four cores.
   So these servers had from a half to under a third of their capacity, which must have added to the refusals. Use four.
3. **The network.** Links are 80% of the typical wait, and five times their least. The bare echo's median is 18 ms against our 26. Only fewer packets, or other machines, change that.
4. **A change waits for the slowest router** once that lacks 4 KiB, which is six changes. A window that follows each router's speed would remove the 85 ms. But a link that then slowed would break the third promise, so we did not build it.
   A median under 100 ms needs routers that are never starved, or smaller deltas.
5. **The burst** [keeps up at 8 million segments on 22 machines](burst.md), and not here. Two things differ that we could see: a backlog at its start, and a checkpoint of 20 million segments in its midst.
6. **Restarting routers still slow changes,** to a median of 284 ms, of which 168 in the mean is for routers. [Our fix](bugs/a-stopping-router-held-writers.md) showed no gain here. Those that start are the next suspect.

[Later runs](the-whole-target.md) refused no query.
