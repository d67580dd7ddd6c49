# The query path: an event loop

## The problem

One core should answer 7,500 queries a second at a p99 of 10 ms. That leaves 133 µs for a query that makes about six
requests to servers. The baseline (commit 1290407: `net/http`, a goroutine for each connection and request) spent 370 µs
at 2,000 queries a second, and its p99 was 49 ms there.

All figures are from `experiments/querypath`, or `lab bench --pin` for the baseline: the reference fleet, one router
pinned to a core of a 32-core AMD EPYC virtual machine, open-loop load, every answer checked. *Quiet* means that nothing
else ran on the machine. *Shared* means a load average of 20 to 120, where only large differences mean anything. Runs are
single, of 2 to 5 s.

Requests have since moved from the end of each turn to [a queue](write-queue.md), which raised every capacity below.

## Transports (quiet, replica groups)

| Design | CPU a query | Highest rate with p99 within 10 ms |
| --- | --- | --- |
| Baseline | 425 µs at 1,200/s, 370 µs at 2,000/s | neither rate (53 and 49 ms) |
| The present router with unary gRPC behind it | 461 µs at 1,800/s | none from 590 to 1,800 (25 to 71 ms) |
| **Event loop** | 161 µs at 5,400/s | **5,400** (6.5 ms; 11.5 ms at 6,000) |
| The floor: same front and fan-out, plans made beforehand | 125 µs at 7,200/s | 7,200 |

| Shape | Servers a query | Event loop | Floor | Share of the floor |
| --- | --- | --- | --- | --- |
| groups | 5.9 | 5,400 | 7,200 | 75% |
| wide | 4.6 | 6,000 | 8,000 | 75% |
| overlap | 6.7 | 6,000 | 4,608 (noise: its p99 wandered from 6 to 20 ms) | |
| random | 14.3 | 1,728 | 3,200 | 54% |

On another idle machine of the same kind (c0fcc5c), 7,500 held in two runs of three and 9,000 in its one run; the
failed run had slipped into shedding. So the machine matters as much as the last 20% of the code.

**7,500 is missed, and on the table's machine the floor misses it too.** gRPC's tail was not profiled; its CPU alone would
stop it near 2,200 a second.

## Why: the wake-up

I expected a write to cost 3 to 5 µs. One to a sleeping server costs about 13 to 25 µs here, going by the profile,
because on loopback the sender also runs the receiver's half of TCP and interrupts a halted virtual CPU. At saturation the router's core goes:

| Share | On |
| --- | --- |
| 42% | `sendto`, of which 18.5 points are waking the server |
| 19% | planning, flat across the tree's searches, as cache misses would be |
| 10% | `recvfrom` |
| 3% | `epoll_wait` |
| the rest | HTTP, JSON, frames, accounting and metrics, none over 4% |

So the cost of a query depends on how many share a turn: 265 µs at 2,000/s, 195 at 4,000, about 150 at 6,000 and 110 at
9,000. Everything that worked either removed writes or removed misses.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| A second look at the sockets after a long round, and answers written before requests (7d3fc4d against 5783e09) | The floor at 15,000/s, past saturation: p50 47 to 61 ms against 243 to 798 (quiet, three runs each) | yes |
| Plans prefer servers that this turn already writes to (switch in 7d3fc4d) | Writes a query at 7,500/s: 4.7, then 3.3 at price 0.6 and 2.5 at 0.25 (shared). Under shedding on the quiet machine it made no clear difference to writes, and answered 5,483 to 6,828/s in time against 4,101 to 5,661 | yes; [now 0.1](write-queue.md#the-share-of-the-floor-and-tables-without-replica-groups) |
| One planning workspace and one pool of output buffers for a loop (1f90ba4) | Planning fell from 29% of the core to 19%, allocation from 6% to 1% (shared) | yes |
| `io_uring` batches (`BenchmarkSend`) | In batches of 96: 4.0 to 4.3 µs a frame, against 4.7 to 4.9 for `sendto` and 5.3 to 5.6 for `write`, with no wake-ups. That is 0.7 µs of about 15 | no; `sendto` is |
| Huge pages for the heap (not committed) | 195 and 215 µs against 198 and 193 (shared) | no |
| Stubs confined to three cores, to keep them awake | 218 µs against 193 (shared) | no |
| Waiting by a raw `epoll_wait`, an ordinary one, or in the runtime's poller (switch in 7d3fc4d) | 265, 275 and 285 µs at 2,000/s; 265 with one processor (shared). I expected far more | raw, or the runtime's with one processor |
| Two processors on one core, so that the kernel would preempt bulk work | Worse: small queries beside whole-table ones had a p99 of 17 ms against 9 (shared) | no |

Ids go as differences in varints. Encoding them is 1% of the core, so nothing more compact was built.

## One path for TLS and faults

A fast path that needs a bare socket would be off in production, where TLS is on, and in fault tests, where the gate is.
Instead `link.Detach` hands the loop the descriptor with its TLS state and gate labels. `crypto/tls` then runs over
memory: it lets a caller retry a read that failed with a temporary error. The stubs use the same loop.

## Large queries

A query that matches over 12,000 segments leaves the loop and runs the same state machine through the blocking driver,
yielding as it plans. The loop sends its requests a few at a time. A query of all 400,000 segments took 10 ms that way,
back to back, while 750 small ones a second kept a p99 of 6.7 ms (shared, load 25; 49 and 75 ms at load 100).

## Routes

`/v1/route` has one write and no servers, but names about 160 segments a reply. It cost 100 µs a plan, a third of that
in writing names. With the shared workspace and buffers, and names written in place and checked for escapes eight bytes
at a time, it costs 46 to 57 µs. That is room for 15,000 a second, but there the p99 was 29 ms and 2% were refused (shared).
At 12,000 the median was 0.6 ms and the p99 67 ms. [A later trace](write-queue.md#the-stall-under-v1route), on a core of
its own, found no such stall. Routes have since been [made cheaper](route-cost.md).
