# Overload and hedging

Method and the words *quiet* and *shared* are as in [query-path.md](query-path.md).

## Overload

An event loop has no queue to bound: waiting requests sit in their sockets, and a limit on queries in flight never
trips. But a turn takes in everything that arrived during the last one, so its length is the queue's delay. The router
sheds load by capping the queries that one turn admits, at the number that fits in a third of `--overload-wait`.

The difficulty was when to start and stop.

| Rule | What happened |
| --- | --- |
| Start when turns average over 2 ms by the clock; go on while anything is refused | With another process on the core it refused 64% of 7,500/s while using 68% of the core. Refusing cannot shorten a turn that is long because the loop was not running. |
| Count only CPU time as strain | Quiet, it still refused 9 to 31% of 7,500/s. Uncapped turns carried that load, on the shared machine, at a p99 near 30 ms. Short turns batch worse, so once capped the router stayed overloaded. |
| Start when turns average over the whole wait for 150 ms; stop once refusals are under a quarter of answers | Nothing refused at 7,500/s (p99 26 to 28 ms on two shapes). |

At twice the rate that holds a p99 of 10 ms (quiet):

| Shape | Peak | Offered | Answered within 10 ms | Of the peak |
| --- | --- | --- | --- | --- |
| groups | 5,400 | 10,800 | 6,412 | 119% |
| overlap | 6,000 | 12,000 | 6,387 | 106% |
| wide | 6,000 | 12,000 | 5,202 | 87% |
| random | 1,728 | 3,456 | 2,301, none refused | 133% |

Figures over 100% are possible because the peak is set by the slowest hundredth, and a saturated loop batches better. A
refusal still costs a read, a write and a wake-up, so goodput falls as the load rises further. The trap is not wholly
gone: on the shared machine, 9,000/s had 37% refused.

### With a queue of writes

[The queue](write-queue.md) made turns short and gave the loop a wait that it can measure. Shedding now starts when a
turn plus the queue's age average over the whole wait for 150 ms, and also caps the queue at what can be written in
0.7 of it. The figures here are from alternating runs of 1.5 to 3 s, taken as in that entry.

I expected a cap on the queue to end the trap, since a capped queue shares writes as well as an uncapped one. It does not.
The number of servers in the queue grows very slowly with the number of queries, so refusing half of the queries saves few
writes. And a refusal is not free: a read and a write, about 9 µs, against 22 for an answer before its requests are written.

| Rule | In time, of 36,000 offered: median (range) of five |
| --- | --- |
| Refuse whatever meets a full queue | 8,619 (6,677 to 11,113) |
| Refuse by table: each draws a cap from 0.75 to 1.25 of that, anew every 50 ms | 12,114 (8,223 to 16,753) |
| **The same, from 0.5 to 1.5** | 13,445 (6,292 to 14,405) |

Refusing whole tables frees their servers' writes, and the fresh draw keeps any from starving. The caps are centred on
the share that was refused in the last window, so that a light overload does not run at a shorter queue than a heavy one.

After half a second at twice the rate, a router went on refusing 22 to 32% of 21,000 a second in four runs of six, while one that never
shed answered them all, at a median of 5 to 9 ms. I did not find a single cause; the profiles of both look alike.
So a loop that refuses under 45% now tries one window with no limit, after 100 ms and then at doubling intervals up to
3.2 s. With that, at 20,000, one run of eight stayed in the trap and one refused 255 queries, against one of four
without. **That is too few runs to show that it works**, and it nearly doubled the p99 of the answers at 40,000 when trials
ran up to 50%, which is why they stop at 45.

**Twice the peak misses the target of 90%.** In a checked run, 13,913 of 44,218 a second were answered in time, which is 63%
of the peak of 22,109. The refusals alone take a quarter of the core. The model in `internal/front/load_test.go` shows the
same: it serves 9,900 a second under overload where 15,000 fit.

Refusing the widest queries first would free the most writes. It was not built: it needs a plan for every query, and
would starve those queries for as long as the overload lasted.

## Hedging

No fixed delay suits both stubs that answer in 0.2 ms and an engine that takes seconds. A request is late at three times
a running estimate of the 95th percentile, and at 5 ms at least. Hedges draw on a budget of 4% of requests.

Hedging alone would not hide a paused server: a busy one gets more than 4% of some tables' requests, and each would wait
5 ms. So a server that a hedge outruns sits out for 50 ms, doubling to 2 s. It returns through ordinary queries, which
hedges protect, so there are no probes. It stays the last resort, so this opinion never makes a segment missing. A silent
request is retried regardless of the budget after a third of its timeout, at the latest.

Only this design was built. With the busiest server at fault, at 4,800 queries a second (shared):

| Fault | Failed queries | Worst second's p99 | Hedges |
| --- | --- | --- | --- |
| Paused | 0 | 10.8 ms | 0.02% |
| Slowed by 100 ms | 0 | 5.1 ms | 0.05% |
| Killed | 0 | 8.1 ms | 0.01% |

The last two were first run at a load average of 120. They failed no query there either, but their worst seconds were
50 and 78 ms, in runs whose whole p99 was 41 and 70 ms.
