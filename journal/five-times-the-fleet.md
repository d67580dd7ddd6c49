# Five times the fleet

## The problem

The target is 3,000 servers, 200 routers and 20 million segments in 5,000 tables, at 100,000 queries and 1,000 changes a second, through the loss of a zone.
[Two earlier runs](whole-headroom.md) of such a size missed, and nobody could say how much of that was the load generator or the network. One machine sent queries and every change,
the echo carried 64 bytes and ran at another time, and no CPU was recorded. Then one machine checked everything, in 26 GiB and 9.5 minutes.

## The measurement

| Choice | What lost | What [`lab fleet`](../internal/lab/fleet/README.md) does |
| --- | --- | --- |
| Where answers are checked | In one place: 45 million answers would have to be carried there. | Where they arrive. A router hears from one sender, so the order of its versions needs no second clock. |
| When | As they arrive: checking would take CPU from the sender, and each checker would follow the store. | After the traffic, from one copy of the log. |
| The truth | Read from the store: 100 s and 1 GB for each million segments, on each machine. | Generated again from the seed. Only what the log touches is modelled. |
| When faults happened | The plan's times, which were once [24 s off](separate-machines.md). | Each machine notes when it could not reach the writer. |
| The echo | Before or after the load: the same machines gave it a p99 of 887 and 2,994 ms. At the full rate it would double the network's work. | Beside the load, at a tenth of its rate, with its sizes. |

An echo that fails is left out, since as a long wait it would ease the target.

## Each size on one machine

Other work kept its 32 cores at a load average of 100 to 350, so **these waits mostly measure the host**. Each row is one run of a scene in `experiments/fleet`, and its calm seconds. Waits are in milliseconds.
No run had a violation, with every answer, receipt and change checked.

| Size | Queries; changes a second | p50, p99 | Echo's p99 | Sender's lateness, p99 | A change's p99 | Cores: members, routers, stubs |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 servers, 5,000 tables and 10,000 growing segments, before the fixes below | 3,000; 300 | 9.2, 268 | 13.5 | 7.1 | 753 | 6.2, 1.5, 5.5 |
| The same, between four events, in which no query missed without excuse | 3,000; 300 | 5.1, 50 | 8.2 | 3.7 | 1,245, from the outage's backlog | 6.4, 1.3, 4.5 |
| 20 million segments in 5,000 tables, on a disk in memory | 3,000; 1,000 | 11, 124 | 13.1 | 6.5 | 148 | 5.7, 1.5, 2.7 |
| 200 routers | 5,000; 300 | **Nearly all missed** | 2,765 | 12,485 | 34,107 | 1.5, 15.2, 1.3 |

The rule marks every row but the second as measuring only the lab. So it can pass a shared host that is 84% busy. The 200 routers did not get the CPU that they needed, and one process of 16 stubs ran out of descriptors. **That size was not shown to work here.**

At 20 million segments a member took 1.5 GiB, a router 1.0, and the balancer 1.4 and 0.43 of a core. The check took 40 s. The import went at 73,000 segments a second with about one part in flight.
Six ordinary changes of 20,000 at a time were no faster, at 50,000 to 80,000.

At 3,000 servers the balancer took 0.3 of a core, and the status page's view of the cluster mostly 50 to 150 ms. The page was not opened in a browser.

## What broke

**Every node's open request for the members' addresses polled by itself,** five times a second, and all went to one member. That took 0.26 of a core there. They now share one look.

**Each of the balancer's removals weighed every growing segment.** It restates its table's settings, and a `table` op may change which laggards are online. With 10,000 growing segments that took 0.10 of a core,
under the lock that every change needs. It now weighs only its own tables'. The roster's tick still weighs them all, for 0.26 of a core, in steps of 256. We did not get a quiet pair of runs with and without growing segments, so their effect on queries is still open.

**The leader does not keep up with a burst of 20,000 ops a second here. This is not fixed.** Each of its changes has 20 ops on about 22 of 192 servers. Up to 4,096 are in flight, of which a member admits about 2,500.
The first row had 4 million segments and the others 1 million. Each is one run on the busy host, so only large differences count.

| Step | Changes a second, of 1,000 | What a profile showed |
| --- | --- | --- |
| At first | 32 | 22,000 syncs a second were asked of one disk. The roster's lock was held for over 80% of the time, 37% of all time to wake every waiter of a server at each confirmation. |
| A confirmation wakes only its own waiter, and stubs on one machine do not sync | About 250 | The sequencer waited for that lock for 83% of its time, as it took it to read each replica's report. |
| One hold of the lock for a change's orders, one for its reports, and one for its release; none to look for spares that cannot exist | 410 | It still waited for 82%, though the lock's holders ran for only about 40%. |
| That, with `GOGC=400` | 137 | We had guessed that holders were being made to help the collector, which took a third of the leader. Not kept. |
| That third row, with a second lock that gave all new changes one place in the queue | 339 | Not kept. |
| That third row, with only 256 in flight, at a load average of 490 | 391 | The members took half the CPU. So the backlog wastes much, but is not the only limit. Not kept. |

The first fix alone takes a confirmation from 4.6 to 5.8 µs to about 0.1, with 400 changes waiting (`BenchmarkConfirm`).
The sequencer's own work was about 1 ms a change, so its roofline on this host is near the target. Two more things waste the leader once it is behind: it turned away ten requests as busy for each that it took,
and the Go client gives an attempt up after 3 s, when its loads are already done.

## In simulation

`choice simulate --scale 2 --servers 3000 --tables 5000 --largest 400000 --rate 20000 --repeats 3 --warmup 2s --duration 4s`, where the busiest server is half full. The p99, in milliseconds:

| `--routers` | Tidemark | With no reports of load | The oracle | Tidemark, `--table-routers 20` |
| --- | --- | --- | --- | --- |
| 1 | 10.7 to 11.1 | 12.0 to 12.2 | 10.4 to 10.9 | |
| 40 | 12.0 to 12.3 | 12.2 to 12.5 | 10.5 to 11.0 | |
| 200 | 12.4 to 12.6 | 12.4 to 12.9 | 10.6 to 10.8 | 11.8 to 12.2 |
| 1,000 | 13.2 to 13.7 | 13.0 to 13.4 | 11.0 to 11.3 | 12.4 to 12.9 |

So choice does go blind by 200 routers, and that costs under 2 ms. With the balancer at 100,000 a second (`choice place`, 2.2 million segments, one run), the p99 was 11.5 ms, or 11.1 with 20 routers for each table, and none missed.
Half a millisecond does not pay for clients that must find a table's routers, so **we did not build that**. The simulation does not price connections.

A query of every partition (`--shapes wide --width N --everywhere`), at 300 a second, three runs:

| Requests in a query; routers | p99 | Without hedges | The oracle |
| --- | --- | --- | --- |
| 150; 40 | 12.6 to 13.6 | 115 to 116 | 8.7 to 9.1 |
| 300; 40 | 8.4 to 8.7 | 115 to 116 | 5.3 to 5.4 |
| 300; 200 | 9.4 to 11.1 | 116 | 5.3 to 5.5 |
| 1,000; 200 | 8.4 to 30.7 | 116 | 4.5 to 4.8 |

Hedges hide the servers' pauses at hundreds of servers, and begin to let them through at 1,000. The router's own CPU is not simulated.

## Questions that only separate machines can answer

1. Do 100,000 queries a second keep within 25 ms of the echo? At over a millisecond of CPU each, across all roles, they need several times this machine.
2. What do 600,000 connections between routers and servers cost, and what happens when a third of them go silent at once? A pause here leaves the kernel answering.
3. Can the leader take 20,000 ops a second with eight cores of its own, 200 routers and 3,000 disks that sync? Here it never had the cores, and all stubs shared one disk.
4. Does today's format keep every acknowledged change when all five members lose their unsynced writes? A kill here keeps the page cache.
5. Does a router of 20 million segments keep the 2 s through a zone's return, with 3,000 servers to dial?

## The rehearsal on 13 machines

`small.json`, on machines of four cores, with a real partition and real losses of power. Their hosts stole 2 to 14% of the cores, so by the rule the waits measure those.

| Target | Measured |
| --- | --- |
| Nothing wrong or lost | No violation in 217,364 answers and 13,661 changes, through both losses of power |
| No query fails | None, but for 491 whose router was away |
| The p99 | 23.0 ms against the echo's 16.1 |
| Each second's | **Two of 130 missed, by up to 361 ms** |
| A change's p99 | 71 ms |

Those two seconds were the zone's return. Its routers were stale, and so ready, and got queries at once. They held them for 0.35 to 0.41 s, as the third promise requires, until they had caught up.
Their logs show that 0.31 to 0.37 s of that passed before they left the member of their own zone, which was as far behind. [That is fixed](bugs/a-returning-router-waited-for-its-own-member.md).

## The whole fleet on 110 machines

`target.json` at fc346f8a, on machines of eight cores joined by tunnels. Loading took 251 s. Hosts stole 7 to 16% of most roles' cores, and 43% of one member's in one sample, so by the rule both runs' waits measure the hosts.

**At 100,000 queries a second the echo gave out too.** With no faults, and the rate rising each second:

| Queries a second | p50; the echo's, ms | p99; the echo's | Missed |
| --- | --- | --- | --- |
| 29,000 | 14; 11 | 67; 136 | None |
| 59,000 | 21; 17 | 107; 117 | None |
| 80,000 | 27; 22 | 2,606; 231 | None |
| 100,000, for 20 s | 80; 59 | 10,769; 10,769 | 4.7% |

Routers took 64 cores and stubs 82, on machines that were 42% busy. On the two of those machines that we sampled, the machines' own processes, which carry the tunnels, were the busiest. Most misses were queries that never got a connection.
Our p99 passed 2 s about 20,000 a second before the echo's did. The echo has a tenth of the rate, so it may just need fewer connections; we did not separate that from a fault of ours. The 4.9 million answers and probes had no violation.

**So the faults ran at 30,000 a second.** There was no violation in 16.8 million answers, 423,251 changes and 2.75 billion segments in receipts. No query failed, but for 12,050 that the lab excused because of their own router's fault.

| Stretch | p99; the echo's, ms | A change's p50; p99 |
| --- | --- | --- |
| Warming up | 45; 44 | 77; 292 |
| A zone is lost, and returns | 136; 54 | 58; 4,707 |
| The leader dies | 43; 35 | 77; 1,360 |
| Routers restart | 73; 104 | 513; 1,673 |
| Servers restart | 110; 136 | 136; 544 |
| A zone's servers lose power | 75; 98 | 104; 1,828 |
| The store loses power | 67; 58 | 23,922; 37,270 |
| 20,000 ops a second | 51; 42 | **48,629; 95,973** |

28 of 390 seconds were more than 50 ms over the echo:

| When | Seconds | Worst p99; the echo's | Cause |
| --- | --- | --- | --- |
| The zone falls silent, and returns | 7 | 320; 67 | Ours. The first five end about when the store marks silent servers down. |
| Routers or servers restart | 14 | 3,827; 1,245 | Not traced. The echo suffers too, so restarts probably fill the tunnels. |
| The store returns | 4 | 7,554; 2,530 | The same, probably from its backlog and 3,000 servers' return |
| Others | 3 | 238; 117 | Not traced |

**The burst collapsed,** to 120 changes a second of 1,000, and 46,768 were never acknowledged. Eight cores of its own did not help the leader, so the shared host was not the cause.

## Still to ask

Two questions remain that one machine cannot answer, since the fleet needs about 150 cores. Does the fleet hold 100,000 queries a second through the faults, once each machine's tunnel carries half as much?
And do [the fixes for the burst](overload.md) hold with 200 routers and a real network? **Neither has been run.** We would try 20 machines for load, 99 for routers and 90 for servers, each of six cores, with two senders on each of the first.
