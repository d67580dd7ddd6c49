# Writes to servers: a queue in place of turns

## The problem

One core held 7,500 queries a second at a p99 of 10 ms in two runs of three, and 1,728 without replica groups.
`perf` on that core at 7,500 put 77% in `sendto`, and 45 of those points in waking the server. Planning was 6%.
So only fewer writes could help, and the loop already had a way to get them: under load its turns grew, and a turn
wrote once to each server.

The cost was in the wait. A query sat in its socket for up to one turn, was sent during the next, and was answered
during a third. A turn could be 3 ms at most, which is too short to share many writes.

## The design

Connections with requests wait in one queue, oldest first. A turn reads everything, writes every answer, and then
writes only eight connections. So a query is planned as it arrives, joins the writes that are already queued, and waits
for the queue once. The queue can be 6 or 7 ms long within the same limit. Plans prefer a server whose write is queued,
and there is now always a full queue to choose from, where a turn's was half full on average. An idle loop has no
queue, so nothing is ever held back for the sake of sharing.

Timers go by the oldest request not yet written. Otherwise the router's own queue would make servers look late.

## The race

The reference fleet with replica groups, the router on one core and the rest on ten, with other work on the machine's
other cores (load average 25 to 45). That changed the speed of a core by up to half from one minute to the next, so the
designs alternated. These runs took 2 s, had no changes, and checked only the answers' status; the figures in
[Performance](../docs/performance.md) are fully checked. The switches are in 7a6ff1e.

| p99 in ms, three runs | 7,500/s | 15,000/s | 22,000/s |
| --- | --- | --- | --- |
| Turns | 3.5, 4.0, 4.5 | 12.7, 14.9, 15.2 | |
| **Queue, 8 writes a turn** | 2.5, 3.0, 4.6 | 4.3, 12.5, 15.9 | 5.3, 8.2, 100 |
| 4 writes | 2.3, 3.3, 4.2 | 4.5, 6.3, 8.2 | 9.2, 9.9, 10.4 |
| 16 writes | 2.1, 2.8, 4.3 | 5.1, 5.2, 7.9 | 11.2, 12.9, 14.7 |
| A shared write priced at 0.05, not 0.25 | 2.3, 2.7, 3.2 | 3.4, 6.4, 7.0 | 10.2, 18.4, 38 |
| No preference for shared writes (two runs) | 3.7, 7.2 | 22, 30 | 16, 47 |

The queue won, and the preference is much of the gain. The number of writes and the price are within the noise. So was
writing a fifth or a tenth of the queue each turn. A query costs 113 to 120 µs at 7,500 a second under either design,
and 45 µs at 22,000: the queue makes nothing cheaper, it makes the cheap rates usable.

**The core is now full from about a third of its capacity up.** Its share of idle time no longer says how loaded a loop
is, so loops compare their waits as well when they move connections.

The floor has the same loop, so it has the queue. Its plans are made beforehand, and it is given the preference too: each
favours the servers of the 64 queries before it.

## The share of the floor, and tables without replica groups

Both are missed. `perf` on the router's core at saturation, one run each on a busy machine:

| Share of the core | `groups` | `random` |
| --- | --- | --- |
| `sendto`, and the part of it that wakes the receiver | 57%, 28% | 60%, 33% |
| `recvfrom` and `epoll_wait` | 10% | 8% |
| Planning | 9% | 8% |
| Decoding and judging | 5% | 3% |
| Frames, accounting, timers and HTTP, mostly cache misses | the rest; no function over 2% | the same |

The floor saves under a fifth of the core, so I expected a share over 80%. But time saved goes to writes, a shorter queue then takes more
queries, and more queries share each write. [The simulator](overload-and-hedging.md#choosing-what-to-refuse) shows how steep that is:

| Work that the floor does not do | Capacity, `groups` | Share | `random` | Share |
| --- | --- | --- | --- | --- |
| 12 µs a query on `groups` and 15 on `random`, and the feed | 16,700 | 59% | 7,900 | 67% |
| Half of that | 21,500 | 76% | 9,600 | 81% |
| Three tenths | 23,700 | 84% | 10,600 | 90% |
| None | 28,400 | | 11,800 | |

So 80% leaves about 5 µs for decoding, planning, timers and metrics together, and a plan from a cold cache takes that alone.

Without groups a query needs 15 servers and, at the peak, five writes of its own. At the simulator's 16 µs for a write and its reply, that
just gives 7,500 a second. On a busy machine the wake-up is slower, and real ladders found 3,500 to 6,800.

| Tried in the simulator, on `random` | Capacity |
| --- | --- |
| A shared write priced at 0.25 | 7,780 to 7,850 |
| **At 0.1**, which is about its cost | 7,930 to 8,070 |
| At 0.03 | 8,070 |
| Also preferring servers written in the last 5 ms | 7,780 to 8,000 |

## At low rates, nothing helped

A router with 750 queries a second has no queue. Twelve of them on 600 stubs, on eleven cores, four runs each:

| | Router, µs a query | Stubs, µs a query | p50 |
| --- | --- | --- | --- |
| The queue | 195 to 212 | 295 to 310 | 0.35 to 0.41 ms |
| Holding each write for 1 ms, for others to join | 199 to 236 | 287 to 328 | 1.8 to 1.9 ms |
| Reno in place of this kernel's BBR | 194 to 227 | 287 to 338 | 0.35 to 0.47 ms |
| Stubs on the runtime's poller, with raw calls and no loop | 206 to 218 | 277 to 292 | 0.36 to 0.47 ms |

I had hoped most of holding writes. It saved 3% of the stubs' wake-ups, because two queries a millisecond apart seldom
want the same server. The last design saves two `epoll_wait` calls a request and about 6% of a stub. That did not pay
for a second path with its own TLS, cuts and back-pressure, in a program that only stands in for a server.

| Where it goes | Router | Stub |
| --- | --- | --- |
| `sendto`, and the part of it that wakes the receiver | 57%, 32% | 27%, 6% |
| Sleeping, waking and polling | 8% | 45% |
| `recvfrom` | 6% | 4% |
| Planning, or answering | 9% | 7% |

A router is switched in 2.3 times a query, and the stubs 7.1 times for 5.9 requests. So a fleet on one machine pays
for about one wake-up a request, and only fewer servers a query would change that.

## The stall under `/v1/route`

An execution trace of 15,000 plans a second and then 30,000, on one core, showed no gap in the loop over 6.7 ms. The
longest were collections, 2 to 5 ms each, followed by `net/http` taking the connections that clients opened meanwhile.
At 15,000 the p99 was 1.1 to 2.3 ms. The 67 ms once seen at 12,000 did not come back; it was measured with other
processes on the router's core. The trace did show the pool of output buffers growing with its largest replies, so that
is now bounded in bytes.

## A full core starves everything else

With one processor, a loop that never sleeps lets other goroutines run only when the runtime preempts it, and bulk work
then gives the core back after half a millisecond. That used to happen only in overload; now it is ordinary load. So a
saturated loop gives way by itself. Checked runs at 13,000 queries a second, one each (load average 25 to 32):

| The loop gives way | A whole-table query | p99 beside it | p99 beside a 20,000-segment replace | Longest lag of a change |
| --- | --- | --- | --- | --- |
| Never | none finished in 3 s | 9.6 ms | 7.1 ms | 72 ms |
| Every 2 ms | 4 in 3 s | 24% refused | 15 ms | 17 ms |
| **Every 6 ms** | 2 in 4 s | 16 ms | 10 ms | 17 ms |

Small queries pay for it, but a router that cannot finish a large query or keep up with the store is worse. A second core
removes the choice.

## More cores, and TLS

Checked runs, one each, at a load average of 43 to 67. Two cores held 34,560 a second, where one held 22,000 to 25,000
in the runs just before, and answered 54,543 of 59,720 in time. Four held 28,333, and past that the load generator ran late: it
shared seven cores with the stubs, so **four cores are not really measured**. Under TLS a query cost 119 µs at 7,500 a
second against 114 to 116, and one core held 17,315.

## Checked, side by side

With 60 changes a second, 8 s a rate, builds alternating, at a load average of about 11:

| p99 in ms, two runs | 7,500/s | 15,000/s |
| --- | --- | --- |
| Turns | 7.32, 7.32 | 16.70, refusals |
| The queue, giving way | 3.18, 3.22 | 8.32, 8.91 |
| The queue, never giving way | 3.10, 4.20 | 7.11, refusals |

Ladders of 2.5 s a rate found 22,109 and 24,983 a second on `groups`, and later only 10,619 in a run of all four shapes
(4,699 on `random`, 12,000 on `overlap` and `wide`). The later build gave way, and the machine was busy in both. The table
above does not blame giving way, but two runs cannot clear it. In that run `/v1/route` on `overlap` had a p99 of 84 ms,
which was not traced.
