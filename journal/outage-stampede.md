# What an outage of the store cost queries

## The problem

Queries do not need the store, yet under TLS their p99 had risen 20 to 40 times while it was down. The suspects were the
servers' links redialling, writers retrying, and the load tool, which holds the writers.

## Finding it

The reference fleet under TLS at 3,000 queries and 60 changes a second, on nine virtual machines: 3 members, 40 routers on two, 600
stubs on three of 4 cores, and the load. All members were killed for 30 s. We sampled each machine's CPU by role, every second.

| One run each | p99 calm | During the outage | The 10 s after the start | Stubs' cores on one machine, calm and during |
| --- | --- | --- | --- | --- |
| As it was | 32 ms | 167 | 278 | 1.1, 1.8 |
| The same with no writers | 32 | 178 | 255 | 1.1, 1.8 |
| Links take turns | 71 (32 afterwards) | 63 | 148 | 1.0, 1.1 |

So it was **the servers' links, and not the writers**. Routers' CPU did not move. Each stub dialled each of three members nearly three times
a second, 4,800 dials a second in all. A refused dial looks free, but it cost 0.45 ms of CPU, probably because a timer, a goroutine and the poller each wake a
thread in an otherwise idle process. Queries wait for the slowest of six servers, so they felt every such burst. TLS plays no part in the outage itself, as no
handshake begins. It is the cost of the return, when 1,800 links shake hands in two seconds.

In the third run the host took over a core from the load's machine, which is why its calm is worse.

## What we chose

| Option | |
| --- | --- |
| A longer pause on each link | A server would then find the sequencer up to a whole pause late, and changes that name it would wait. Not built. |
| Resume TLS sessions | A restarted member has new ticket keys, and resuming still makes a key exchange. Not built. |
| **Links share one pause, and the first to open releases the rest** | A sixth of the dials: 243 became about 40 in 30 s. A starting member holds a new link until its log is loaded, which hides the pause. |

`client.Store` does the same for calls that pile up (200 calls: 24,000 dials in 30 s became about 160), and so do a follower's sessions.

With 40 stubs on each of 15 machines of 8 cores, the p99 was 23 ms before, 34 during the outage, 42 in the 10 s after the start and 26 afterwards. Over
outage and return it was 35, which is **1.5 times calm and misses the goal of 1.2**. On the machines that we looked at, no role's CPU rose by more than 0.07 of a core during that outage, and
the bare echo had a p99 of 68 ms on those machines, so we cannot tell the rest from their noise. We did not run the old build at that density.

| From the members' start | Every router fresh | First acknowledgement | The last of 1,800 waiting changes |
| --- | --- | --- | --- |
| As it was, nine machines | 2.3 s | 2.4 | 3.4 |
| Taking turns, nine machines | 1.9 | 2.1 | 3.6 |
| Taking turns, 24 machines | 1.9 | 1.9 | 2.9 |

We could not reproduce the earlier 5 s to be fresh, or the refusals at 11 s. These members had 4 or 8 cores and were killed, so they kept their page
cache; the earlier ones lost power. On one member, the 5 s after the start went to name indexes (26%), handshakes (17%) and loading the log (13%).

## Measured again

At 0d19558, on 43 machines: 3 members of 8 cores, and of 4 cores 30 with 20 stubs each, 8 with 5 routers each and 2 for load. Under TLS,
`lab run --scale 1 --seed 78 --rate 3000 --changes 60 --duration 85s --warmup 5s --unwatched 0.9 --shards 2`, with all members killed from 30 s to 60 s. One run.

| | Calm | The outage | The 10 s after | Both | Afterwards | Bare echo |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 20.0 | 15.5 | 49.1 | 18.4 | 16.4 | 18.7 |

All 255,492 queries were complete, with no violation. The last stale answer came 1.4 s after the start, the first acknowledgement at 2.1 s, and the backlog was gone at 2.8 s.
So the goal holds over outage and return together, on quieter machines than before. The return alone is 2.5 times calm, probably from 1,800 handshakes on the stubs' machines.

## One backoff

There were doubling loops in the client, the holder's link and loader, the follower, the keeper, the intake and the routers' dialer, and few had jitter.
`cenkalti/backoff` was already among etcd's dependencies, but it draws from the global source, which the simulation cannot seed, and it keeps its state in
the loop, while the loader and the dialer pass theirs from one goroutine to the next. What we needed is a function of the number of failures.
