# Routers hand checkpoints to each other

## The problem

A checkpoint of 2.2 million segments is 61 MB. When 40 routers start empty, or the log is trimmed past
all of them, fetching from the store means 2.4 GB from the three processes that must also keep consensus
going. At 300 routers it is 18 GB. The goal: at most four checkpoints from the store, all ready in 15 s.

## Three designs, raced

Real processes on one shared 32-core machine (load average 55 to 60), 40 routers, 2.2 million segments,
60 writes a second throughout. Two runs each, with `BenchmarkColdStart` in `test/feed`. The losers are
patches in [experiments/refetch](../experiments/refetch).

| Design | All ready | The store sent | Store CPU | Median write | Slowest write |
| --- | --- | --- | --- | --- | --- |
| Plain: each fetches from its member | **2.3, 2.5 s** | 2,445 MB | 4.2, 4.8 s | 60, 72 ms | 251, 344 ms |
| Queue: the same, two at a time for each member | 5.8, 6.3 s | 2,445 MB | 8.1, 10.8 s | 8, 13 ms | 43, 122 ms |
| Tree: one from the store, then router to router | 2.7, 3.2 s | **61 MB** | 2.5, 3.3 s | 6, 8 ms | 37, 52 ms |

None caused an election. Store CPU is all three members' over the run, so it includes the writes.

**Plain fetching was the fastest to ready,** which we had not expected. A checkpoint is close to a copy
of packed leaves, so it is cheap to send, and loopback has no bandwidth to run out of. It still made
writes ten times slower while it lasted. On a real network the bytes decide: each member's 815 MB would
fill a 1 Gbit/s link for 6.5 s, and for 49 s with 300 routers, on the link that carries consensus. Those
two figures are arithmetic, not measurements. The queue protects writes, but its time grows with the
number of routers. We chose the tree: a little slower here, and flat in what it asks of the store.

## How it grows

| Routers | Real processes | Simulated, 1 s a transfer | From the store |
| --- | --- | --- | --- |
| 40 | 2.7 to 3.6 s | 4.3 s | 1 |
| 300 | 11.9 s | 6.3 s | 1 |

The real 300 shared 24 cores, and each load takes about 0.45 s of one, so at least 5.6 s of that run is
queueing for a core; writes slowed to a median of 132 ms for the same reason. The simulation gives each
router its own machine, and shows the logarithm. A test holds it there.

To see it on real processes, bandwidth has to be the limit in place of the cores. `-uplink 10 -segments 50000` puts each
router behind a link of its own that carries one checkpoint in about 1.2 s. Then 5, 20, 80 and 300 routers were ready in
5.0, 10.9, 14.3 and 18.0 s: from 20 up, each fourfold step adds about one round of three transfers that share a link.

That raised the question of how many a router should send at once. One run each:

| At once | 10 routers, 5 Mbit/s links | 40 routers, 5 Mbit/s links | 40 routers, 2.2 million segments, no cap (two runs) |
| --- | --- | --- | --- |
| 1 | 9.7 s | 15.3 s | 2.5, 2.9 s |
| 2 | 12.0 s | 19.9 s | |
| **3** | 14.3 s | 22.3 s | 2.1, 2.1 s |

When the link is the limit, one at a time wins by a third, since its receiver becomes a sender sooner. When loading is the
limit, three wins. A link of 1 Gbit/s carries a checkpoint in about the time that it takes to load, and anything faster
should favour three, so it stays.

## Choices inside the tree

- **One tracker.** If each member arranged its own followers, five members would send five checkpoints.
  Followers all pick the sound member with the lowest name. They need not agree for safety, only for thrift.
- **A peer sends what it holds now,** not bytes pinned by the store. Relaying one pinned file would let
  transfers overlap, but needs a disk or a second copy in memory at every hop. Sending from the live
  snapshot needs neither, and a router that has run for a week is a source with nothing to prepare.
- **Checked without an extra request.** Every delta, and every answer to a question about the head,
  carries the store's digest. So a fetched copy is checked by the next of either, whatever version it is at.
- **The log is held** from the grant until the receiver is ready. Without that, a transfer that outlasts
  the log is repeated for ever; the simulation finds this at seed 7.
- **A second fetch from the store after 5 s,** so that one slow receiver does not hold up the crowd. With
  8 s transfers, the simulated store sent two.

## Not fetching at all

A router restarts from its own checkpoint in 0.43 to 0.59 s at 2.2 million segments, process start
included. At 20 million, a follower on one core took 3.6 s on average and 4.5 s at worst (`BenchmarkRestart`
in `feed`, with no deltas to replay). After 30 s with the whole store down, no router fetched anything.
