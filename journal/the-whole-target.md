# The whole target, with no query refused

[Two earlier runs](where-the-time-goes.md) give the method and count the limits. The second refused 0.8% of its queries. These have the same scene and 220 machines, with four cores for each machine of servers and three for a router's: 834 in all.
Each is one run, on hosts that stole up to 15% of a role's cores. So by the lab's rule **the waits measure the hosts too**, and no pair of runs shows one change's gain.

## The third run

**The question.** New segments are now born with their neighbours' replicas, the balancer is quicker, and a writer no longer waits for the slowest router so soon. Does that end the refusals at the whole size, on servers of four cores?
[One machine](slowed-target.md) could not say, since its routers ran out of cores first. And does a rolling restart of the servers halve the store's pace on separate machines too? The members are profiled in each phase.

At c1d96494 it refused 2,204 of 39 million queries, or 0.006%. There was no violation in 44.6 million answers and 471,002 changes.

| Miss | Measured cause | What we did |
| --- | --- | --- |
| 2,183 refusals, in the 6 s after a zone went with the leader | Two servers of one hot table were full. By reading, only the old leader had the balancer's word, so the backlog's hot segments were listed with no extra replica. A simulated store showed that, for a move. | The leader passes that word to every member. |
| Changes stalled again and again for 35 s after the outage | Each guarded change decoded every small version since its `if_version`. That took 27% of the leader's CPU then, and 11% when calm. The busy leader was also replaced as slow, and ran short of descriptors. | Guards share every reading. For 1,000 versions a guard takes 0.4 ms and 1,017 allocations, against 8 ms and 29,009. |
| The burst ran at 592 changes a second | [The roster's lock](burst.md#twenty-million-segments) was held for two thirds of the time. | Five changes there. |

**Wrong guesses.** We expected a rolling restart of servers to halve the store's pace, as on one machine. It held 999 changes a second: [that fault](slowed-target.md) needs a starved leader.
We also suspected that the balancer stood waiting on a member of the lost zone. It now logs its slowest round. On 50 machines that was 2 to 4.5 s when a zone went, mostly for its own changes' acknowledgement, and it never waited for the feed.

## On 50 machines

**The question.** Nearly all of the third run's refusals came in the 6 s after a zone went with the leader. Was that the new leader's lack of the balancer's word, or the balancer's own wait? And what does a leader wait for in the burst now?
Our one machine was too busy to time either. `experiments/fleet/zones.json` has the whole placement and rate of changes, a fifth of the queries and five times the work.

| Run | Refused | Changes |
| --- | --- | --- |
| Each zone lost in turn, with the first two fixes | None for a full server. 9,049 by overloaded routers, in the 4 s after the leader's zone went. | 1,000 a second again within 3 s of each loss |
| An outage and the burst, with the roster's changes too | 1,201 for full servers, and 22,778 by overloaded routers, mostly in the burst | The outage's backlog was gone 9 s after the first change. The burst ran at 848 a second. |

Neither had a violation. We did not run this scene without the fixes, so it does not show their gain.
Each router had one loop, for 1,670 queries a second while a zone was away, and hosts stole up to 27% of a role's cores. **That is too little to spare,** though the same routers were enough on 220 machines.

## The fourth run

**The question.** On 50 machines no server was full when a zone went with the leader, and the burst ran faster. But there the routers ran short of cores, and each disk had 125 stubs. Do those gains hold at the whole size? And how far past 100,000 queries a second does this fleet go?

At 8f75b5cf, which also has [the balancer's fixes for one hot segment](one-hot-segment.md). The lost zone was the leader's, as in the third run.
**No query was refused,** apart from 6,332 whose own router was cut off or restarting. There was no violation in 44.6 million answers and 470,606 changes.

| Phase | Took | Limit | Half; 90%; the last | Up to the 90%, machines were | The last were last because |
| --- | --- | --- | --- | --- | --- |
| Import 20 million segments | 134 s; 210 and 260 on other hosts that day | 36 s | One writer: 85; 120; 134 s | Not measured | 34 s went to reading the file. It then sent 230,000 a second. |
| 90 routers start at once | 33 s | 8.5 s | About 25; 30; 33 s, from counts each 10 s | Not measured again | Not measured again |
| Queries, outside faults | p50 10.4 ms, p99 61. The echo: 8.9 and 80. | 6; 14 ms | Machines of routers by p99: 42; 58; 90 ms. Of servers: 43; 51; 85 | Routers': 16% computing, 34% sending, 6% stolen, 44% idle. Servers': 14, 29, 9 and 48, of which 1 awaited a disk. | **Slower machines:** the last machine of servers had 36% stolen, and the senders' machines 14% |
| Queries, the whole run | p99 71 ms, and the echo's 82 | 14 ms | | | **Faults:** 4 of 390 seconds were over 50 ms above the echo. The worst, by 240, was the first with a zone silent. |
| Changes, outside faults | p50 67 ms, p99 417 | 8 ms | One leader | It used 2.2 of 8 cores. Of a mean of 51 ms in 10 calm seconds: 27 to commit (17 for servers, 7 to append), 11 for the slowest router, and 12 for three rounds among members | **Waiting for others** |
| Changes of 20 ops | **655 a second,** p50 16 s. One got 410, as its base had left the log. | 8 ms | One leader | It used 5.1 of 8 cores. A commit took 2 s, with 400 ms for servers and 96 to append. | **More work:** the roster's line, and two needless elections |
| The store returns after losing power | 13 s to steady changes; the backlog was gone 5 s later | 2 s | Members loaded the log in 2.7; 4.1; 4.1 s | Not measured | They were kept off for 2 s and more, and the lead changed once |

| A complete answer, mean ms | In all | Sender and client's link | Router | Earlier requests | Server's link | Server's queue | Work |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Outside faults: typical | 10.2 | 3.4 | 0.3 | 0.0 | **4.3** | 0.1 | 2.0 |
| The slowest 1% | 88 | **63** | 2.3 | 3.5 | 15.5 | 0.4 | 3.3 |
| A zone is lost: typical | 14.8 | 4.3 | 0.7 | 0.1 | **7.3** | 0.2 | 2.3 |
| The slowest 1% | 171 | 18 | 16 | **53** | 50 | 25 | 8.5 |
| The burst: the slowest 1% | 57 | 19 | 2.1 | 8.2 | **20** | 2.2 | 5.3 |
| 150,000 a second: typical | 25.3 | 7.7 | 1.6 | 0.2 | **12.9** | 0.2 | 2.7 |
| The slowest 1% | 127 | 30 | 12 | 14 | **59** | 6.6 | 5.4 |

The slowest 1% outside faults waited 0.4 ms in a server's queue, against 350 in the second run. A query reached 5.6 servers, and the echo 7.7, since extra replicas let fewer servers cover it. **So the echo is the harder job here,** which is one reason why its p99 is higher.

**Past the target.** The same fleet then took 150,000 queries a second for 20 s, after a ramp of 40. None was refused, and the p99 was 98 ms against the echo's 90. Routers' machines were 61% busy, and a query took a router 330 µs. We did not go higher.

The balancer's [fixes for pulses](bugs/pulses-kept-their-room.md), a [race in the roster](burst.md), and [a query's wait behind its own pieces](bugs/a-query-filled-its-own-server.md) were changed after this run.

## What stands in the way

1. **The network is three quarters of the typical wait.** That wait is 1.7 times its limit, and the p99 is 4.4 times. Only fewer packets or other machines change it. [Tiles](tiles.md) would ask under half as many servers.
2. **The burst still does not keep up.** It held about 940 a second for 13 s. The leader then needed 244 ms to answer its peers, and was replaced as slow. Its successors averaged under 600, with a backlog to clear and every server to verify, and one was replaced too.
   A leader that is slow from its own work should keep the lead. Past that, the roster's one lock is the limit: 400 to 800 goroutines stood in its line. Neither was changed, since both need more testing than there was time for.
3. **A change's p99 is four times its target.** It has five waits in a row, each for the slowest of several machines, on hosts that stall for tens of milliseconds: the echo's own p99 is 80. We divided only the mean, and not the slowest 1%.
4. **The first second of a silent zone** costs 400 ms at p99, while requests to it are hedged.
