# The router's own cost, with payloads

## The problem

A query now carries a payload, its servers return results, and the router prices replicas and keeps timers. Each could have
made the query path slower. We also wanted a router at its usual 750 queries a second to use half the processor time of
twemproxy on a multi-get. [Performance](../docs/performance.md) has the current figures; this entry has the profiles and the changes.

All of it was measured on a virtual machine shared with other work, at load averages of 30 to 170 on 32 cores. So designs ran side by
side on one cluster, on cores of their own, and only their ratios mean anything.

## Where the time goes

`perf` on the router's core, one run each, with replica groups and 4 to 5 servers a query:

| Share of the router's time | 750 a second | 5,000 a second | 4,000 a second, 1 KB of rows from each server |
| --- | --- | --- | --- |
| `sendto`, and the part of it that wakes the receiver | 43%, 25% | 53%, 28% | 42% |
| `recvfrom` and `epoll_wait` | 10% | 7% | 8% |
| Planning | 7% | 10% | 7% |
| The rest of starting a run: prices and timers | 2% | 2% | 2% |
| The runtime's monitor thread | 7% | 1% | |
| Checking that results are JSON | | | 10% |

I expected the new choice of replica to show, and it does not. Most of the time is the kernel's, and a write that wakes a
sleeping core is the largest part.

## The roofline

Let *w* be the cost of one write with its reply, *c* all else in a query, and *k* the writes that a query does not share with
another. One core then carries 1 / (*c* + *k w*) queries a second. At 5,000 a second, 60% of 154 µs went to the sockets, for at
most 5.3 requests and one answer. So *w* was 15 µs or more, and *c* about 60 µs, on a slowed core with cold caches.

With no sharing, six servers and an answer cost 105 µs in writes alone, which allows 9,500 queries a second. Fifteen servers allow
4,200. So 15,000 and 10,000 are out of reach of any design that writes once for each request, however little it computes. They need
[shared writes](write-queue.md), and the limit on the p99 bounds the sharing: a queue of 7 ms holds about 470 writes, and every query that
arrives in that time must fit in them. Capacity therefore follows the price of a wake-up, which differs twofold between hosts and hours.

At 750 a second over 600 servers nothing is shared, and a router makes the same system calls as twemproxy. Those are over half of its
time, so **half of twemproxy's cost is below the floor** of one TCP write for each server.

## The monitor thread

When an idle Go process makes an ordinary system call, the runtime wakes its monitor thread, which then polls every 20 µs for as
long as the process is busy. The loop avoids such calls, but the feed made some for every change. Four routers on one cluster, two of
each build, at 750 queries and 60 changes a second, for 10 s:

| Build | Context switches | The unchanged build beside it |
| --- | --- | --- |
| Raw reads and writes on the store's connections | 25,400 and 25,100 | 24,500 and 25,000 |
| **And a raw call for the boot clock** | 15,500 and 13,600 | 23,900 and 23,300 |

The first change gained nothing by itself: one ordinary call for each message is enough, and the clock was another. Together they save
two switches in five. Processor time was 5% lower on average, which is less than two routers of one build differed by. The version
floor is still written four times a second, with ordinary calls.

## Checking results

Each result is checked before it goes into an answer, since bytes that are not one JSON value could pass for fields of the verdict.
In abcc96d, `plainJSON` accepted the usual forms in one pass with no recursion, and left all else to the library. `BenchmarkValidJSON`, for 1 KB:

| | jx | `plainJSON` |
| --- | --- | --- |
| Rows of numbers | 3.7 µs | 1.9 µs |
| Rows of text | 1.1 µs | 0.44 to 0.52 µs |

That is about 5% of a router with such results. The first version advanced by the position of the match in each eight bytes of a
string, which made every load wait for the last, and took 0.94 µs on text.

It has been removed, and that 5% given back. It was a second JSON parser, 173 lines, guarding the verdict, and the routers are 40
of a fleet's 643 machines. Both it and `jx` let any bytes through inside a string, so a Go engine's invalid UTF-8 reached clients,
whose decoders fail or replace it. Results now pass `utf8.Valid` too. The router checks and not the data server, since a program's own
merge may take any encoding.

## Waking a parked loop

A blocking `QueryFunc` hands its result back to the server's loop. That was a write to a socket pair, two polls and a read. A loop that
parks in the runtime's poller is now woken by moving its deadline into the past, which makes no system call. `BenchmarkPost` went from
11 to 14 µs to 2.6 to 3.1 µs. Every request to a blocking server or a sidecar gains that once.

## Bare acknowledgements: no gain

Two packets in five that a router sends to servers carry no data. They acknowledge replies: a connection is used about seven times a second,
and the kernel waits 40 ms at most for a request to carry the acknowledgement. Asking it to wait every time
costs a system call for each write. Two routers of each build, at 750 queries a second on 600 servers:

| | Requests | Bare acknowledgements | µs a query |
| --- | --- | --- | --- |
| **As it is** | 56,500 and 57,100 | 38,100 and 38,500 | 335 and 345 |
| Always waiting | 56,000 and 56,000 | 29,000 and 29,100 | 333 and 329 |

A quarter of them went, and the time stayed within the noise. Sending them was about 1% of the profile: on loopback most are sent from
the server's core or from a timer. With a real network card they would cost more, and that has not been measured. It was [adopted later](counting-the-link.md#packets-that-carried-nothing).

## Past capacity, throughput halves

With the reference mix over all 150 tables, and clients that do not retry, a router that begins to refuse can fall to half of what it had just
answered. Answers a second, with the previous release beside it, in two runs of 2 s a rate:

| Offered | 12,500 | 15,000 | 17,500 |
| --- | --- | --- | --- |
| 00c2b0e | 12,500 and 11,000 | 12,900 and 12,500 | 10,100 and 14,300 |
| With [fair admission](fair-admission.md) | 12,500 and 12,500 | 4,900 and 6,400 | 6,600 and 16,600 |

The last cell shows two stable states: the core can answer 16,600 a second if it does not begin to refuse. In the slow state, writes are still
54% of the core and composing refusals 7%. I first blamed the gate, which cuts the queue of writes to 6 ms as refusals rise. Cutting it only to 12 ms
gave 12,000 against 11,000 answers a second at 15,000 offered, and 3,500 to 6,300 against 5,000 to 6,200 at 25,000: no cure.

The likely cause, which no experiment has yet confirmed, is the order of refusal. Fairness refuses the busiest tables first, and theirs are the
queries that share writes and so cost least. What is left is spread evenly over every server, and each request needs a write of its own. The next
design to try charges a table for the writes that it adds and not for its requests, and lets a query pass a full queue if it would add none.

A longer queue of writes later [won part of it back](fair-admission.md#not-settled).

The root was [the cost of refusing](cost-of-refusing.md).

## On servers that take time

The floor is a C program that sends 320 bytes to 6 of 600 processes and reads 1 KB from each. A router's query makes 4 or 5 requests and one exchange with its client. They
took turns on one core, three times, under 60 changes a second. The *slow floor*'s servers sleep for 0.3 to 1.8 ms, so that each reply wakes it, as a router's do.

| µs a query | abcc96d | Now | Floor | Slow floor |
| --- | --- | --- | --- | --- |
| 750 a second | 387, 347, 387 | 371, 371, 347 | 172, 185, 180 | 253, 252, 228 |
| 250 a second | 536, 472, 536 | 504, 528, 488 | 155, 180, 175 | 204, 253, 245 |

That is 1.5 times the slow floor at a router's usual rate, and **2 to 2.5** times at a third of it. The checker's probes, about 30 a second, are in the router's time and not in the rate.
A line through the two rates gives 290 µs for each further query, and 5% of a core that does not depend on them.

`perf` at 250 a second, on a busy machine: `sendto` 29%, sleeping and waking 17%, `recvfrom` and polling 8%, starting a run with its plan 9%, the feed 6%, the answer 6%, replies 5%, the runtime's
monitor 3% and decoding 3%. No part of our own code is worth a tenth.

### Counting instead

`perf stat` on the router, at 250 queries and 60 changes a second, on a busy machine. Counts follow its load: another pair of runs had 4.7 and 4.0 context switches.

| For each query | Floor | Slow floor | With the runtime's timer | With the kernel's |
| --- | --- | --- | --- | --- |
| Context switches | 2.9 | 6.1 | 5.7 | 5.1 |
| Reads; writes | 6; 6 | 6; 6 | 7.2; 6.0 | 7.2; 5.9 |
| Polls | 4.2 | 6.2 | 22 | 20 |
| Times that the monitor thread ran | | | 0.55 | 0.31 |
| Kernel timers started | 2.9 | 6.1 | 5.9 | 6.7 |

Beats, notices, cancels and hedges leave no room in the reads and writes: those are the requests, the client's exchange, the probes and the feed. A router wakes once for each reply, as
the slow floor does, and the first floor's replies come while it is still sending. To wake less often, a router would have to read replies late.

**Timers that had been put off.** Nearly every query sets a time for a hedge, and ends before it. The loop left that deadline to fire. To move it would not have helped, since Go's poller
sleeps until the time at which a timer was first due, and the monitor thread does too. A parked loop now has a `timerfd`, which it sets only when it is about to sleep.

**Four polls for each wake-up** remain: the loop's own before and after it parks, and two of the runtime's. With `GOMAXPROCS=2` on the same core the loop blocks in its own poll,
which cut polls from 12.9 to 6.1 a query. But context switches rose from 4.0 to 5.6, and the time was the same (713 against 709 µs, one run each on the busy machine).

Timed on a machine of their own, with four fleets at once, in three alternating runs. The first run of the left column lost time to the host.

| µs a query | With the runtime's timer | With the kernel's | Floor, beside those | Slow floor |
| --- | --- | --- | --- | --- |
| 750 a second | 389, 360, 339 | 331, 323, 323 | 198, 197, 183 | 230, 268, 245 |
| 250 a second | 592, 512, 480 | 456, 440, 432 | 162, 175, 199 | 297, 318, 222 |

So the timer gains 5 to 14% in the two clean pairs. At 750 a second a router is now **1.6 to 1.8** times the floor, and 1.2 to 1.4 times the slow floor. At 250 it is **2.2 to 2.8** and 1.4 to **1.9** times.

A later build, with 300,000 segments and three overloaded fleets on the machine's other cores, took 373, 393 and 360 µs at 750 a second, and 480, 550 and 470 at 250. That is 1.6 to 2.0 and 2.1 to 2.6 times
the floor, and 1.3 to 1.4 and 1.4 to 1.7 times the slow floor. The slow floor itself is 1.2 to 1.8 times the floor, so a router that wakes for each reply has little or none of the target's 1.5 left for routing.

## The DuckDB example's p99

It seemed to have risen since abcc96d, but the two builds were not sent the same queries: `flights` now draws its arrivals from another random stream, so one seed gives other bursts. These runs used a made-up
file of 3 million flights, 90 queries a second for 25 s, and seeds 1 to 3 at once on eight cores each. The builds took turns.

| p99, ms: median and range | abcc96d | Now |
| --- | --- | --- |
| Each build's own `flights`; nine runs | 30 (26 to 36) | 34 (30 to 54) |
| abcc96d's `flights` for both, beside a fleet that was loading; six runs | 48 (37 to 67) | 52 (41 to 59) |

The median waits are the same. Both rows lean against the newer build by about a tenth, which is far less than one build differs from itself. So a small loss is neither shown nor ruled out.
