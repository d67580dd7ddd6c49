# Choosing replicas when servers take time

**Since replaced in part:** giving way, the spare worker, refusing large queries in the router and the budget's debt are gone. See [few-rules.md](few-rules.md).

**Problem.** The first release chose among replicas by chance, kept one latency estimate for all tables, and retried without a
budget. With stubs that answer at once that was invisible. Given [the reference work](../internal/lab/README.md#stubs-that-take-time) at 15,000
queries a second it collapsed, where a copy of Pinot's hybrid score had a p99 of 87 ms.

**How we worked.** `scatter.Run` and the server's queue are state machines with time as an input, so `experiments/choice simulate`
runs the real code on a made-up clock. A run takes about 20 s on one core, whatever else the machine is doing. Every figure below is
simulated, seed 77, one run of 8 to 12 s, unless it says otherwise. Runs of one rule differ by about 3% at 15,000 a second, and by
up to 2x at 30,000 on `groups`, where the busiest replicas are 96 to 99% busy before slow machines are counted.

## What sets the p99

Two things, each enough by itself.

- **Pauses.** A server is stopped 0.33% of the time, and a query asks 6 or 14 servers. So 2 to 5% of queries meet a pause, and any
  rule without hedges has a p99 near the pause's 100 ms, however well it ranks.
- **Large requests.** About one query in a hundred puts over 1,000 segments on one server: 50 ms on one worker, while eleven
  others that hold the same segments are free.

That is why tuning the other systems' rules did next to nothing.

| p99 at 15,000 a second, ms | `groups` | `spread` |
| --- | --- | --- |
| Pinot, replica groups | 103 | 478 |
| Pinot, balanced | 105 | 586 |
| Pinot, hybrid: its defaults; the range of 9 settings | 97; 96 to 101 | 103; 98 to 104 |
| C3: the range of 8 settings | 95 to 97 | 98 to 104 |
| Prequal, with free and instant probes: 6 settings | 58 to 64 | 7.8 to 11.4 |
| **Tidemark** | **13.6** | **7.3** |
| Tidemark, knowing every server's true state | 13.4 | 6.6 |

Prequal's perfect probes see every pause, which is most of what the oracle knows too. Its 7.8 also borrows our search for few servers.

## What each part gains

The product with one part taken out, then with one part alone. p99 in ms.

| | `groups`, 15,000 | `groups`, 30,000 | `spread`, 15,000 | `spread`, 30,000 |
| --- | --- | --- | --- | --- |
| All | 13.6 | 48 | 7.3 | 7.6 |
| No pieces | 59 | 443 | 8.4 | 8.4 |
| No hedges | 83 | 101 | 100 | 102 |
| Servers' reports ignored | 15.0 | 641, and refusals | 11.8 | 427 |
| Large queries do not give way | 14.4 | 370 | 7.4 | 7.5 |
| No moves | 13.9 | 52 | 7.3 | 9.0 |
| No worker left spare | 12.5 | 51 | 7.3 | 7.6 |
| None of them: by chance | 99 | 504 | 433 | 596 |
| Reports alone | 98 | 364 | 101 | 105 |
| Hedges alone | 70 | 482 | 391 | 587 |
| Pieces alone | 76 | 585 | 445 | 592 |
| Reports and hedges | 60 | 359 | 8.3 | 10.8 |

No part is worth much alone. Moves gain least, and only near saturation: on `spread` at 30,000 they take the p99.9 from 52 to 14.
The spare worker costs the p99 a millisecond and gains small queries half of one (3.6 against 4.2). We kept it for them.

## Decisions

**Pieces are bound late.** The first idea was to split a request over its replicas by their estimated finish. But a router hears from
even a busy server only every 15 ms or so, and a queue changes in 5, so the estimate is mostly noise. Holding pieces in the
router and sending the next to whoever has just replied needs no estimate. It also keeps queues short for small queries, and makes a hedge cheap.

| Least piece, in requests' fixed costs | p99, `groups` | Servers' work |
| --- | --- | --- |
| 10 | 18.2 | 1.03 |
| 6 | 15.6 | 1.05 |
| **4** | 13.6 | 1.09 |
| 3, before the other changes | 14.8 | 1.11 |

Pieces grow on a busy server. Without that, the p99 at 30,000 was 415 against 209, in a build from before large queries gave way.
A window of 8 pieces a server was worse than 4 where requests share cores (16.5 against 14.3), and the same elsewhere.

**A piece is planned again, and does not carry a list of mirrors.** We first meant to keep, for each request, the replicas that have all of it.
That list is empty without replica groups, and with them as soon as a few segments have moved. Planning the piece again works on any layout.
With 60% of segments moved, the p99 was 13.4 against the oracle's 12.7 and Pinot's 103.

**A server keeps a request that must wait, and says so.** To bounce it back would lose its place when there is nowhere better, and tied requests
need a further message for each start. Neither was built.

**Large queries give way.** At 30,000 on `groups` every rule had a p99 of 200 or more, the oracle's too, and small queries waited as long as large ones.
Shortest-first at the server fixed it (see [the server's queue](server-queue.md)), but the reference servers take requests in order, so the router does the same from outside.

| At 30,000 on `groups` | p99 |
| --- | --- |
| Pinot, hybrid | 252 to 441 |
| No giving way | 201 to 211 |
| One piece at a time in a queue | 57 to 68 |
| The same, but all pieces at once when the deadline nears | 209 |
| As many at once as the deadline needs | 124 |
| And a gap between pieces of 1, 3 or 10 times the query's work | 88, 39, 36 |
| And from a wait of 3 ms, not 5 | 26 |
| Only for queries that are large for their table, on fresh reports (kept) | 45 to 48 |

The fourth row was a mistake of ours: a guard that flips to full speed feeds on itself. The last row gives some back on purpose. If all of a table's
queries are large, or no one has heard from the server, holding back gains nothing and leaves workers idle. The cost is in the p99.9, which
is 400 to 480 ms against Pinot's 600 to 870. That load is past what those three servers can do for long.

**Past capacity, the largest queries are refused first.** The first runs on separate machines showed what the simulation's lucky seed had not.
At 30,000 on `groups`, and at 21,000 with one of the three busiest servers out, those servers are simply over 100%. Giving way then only delays the
end: the queue grows to the servers' 500 ms, and they refuse queries of every size. Our p99 was 722 to 749 ms with 2,400 to 3,200 refused, no better than
Pinot's rule (766; once 297). Something must go, and the largest 0.1% of queries are a fifth of the load. Simulated, with servers 12% slower a request:

| At 30,000 on `groups`, past capacity | p99 | Not answered |
| --- | --- | --- |
| Pinot, hybrid | 822 | 3,269 |
| Giving way alone | 887 to 1,114 | 2,026 to 2,648 |
| Over 75% of the time left, not half | 743 | 2,095 |
| Larger pieces on a busy server, too | 740 | 2,263 |
| Refusing the largest from a wait of 75 ms; 36 ms | 175; 97 | 284; 189 |
| From 48 ms, only for the flow that waits, over 60% of the time left | 208 | 179 |
| And pieces up to four times the size on a busy server (kept) | 141 | 148 |

In two runs that stayed just within capacity, and one with a server killed for 5 s, it refused nothing. The test of the flow costs some of the gain, and
keeps one table's flood from refusing another table's large queries.

**The hedge delay stretches as the budget drains.** With a floor on the stretch, heavy-tailed work spent the whole budget on ordinary
stragglers, and none was left for pauses: `spread` had a p99 of 55. With none it had 30. Note that each router starts with 200 hedges a table in hand,
which flatters short runs on the smaller tables.

**Costs are learnt multiplicatively.** Least squares needs variation that small tables do not have, and one 1 s query among 1 ms ones
wrecks it. Each sample instead scales the two terms by their parts in the error, through a function bounded by 2. A server measures its
pace against the routers' estimates and they divide by its pace, so the two could drift together. Keeping a quarter of the raw time anchors them.

## Tried, and left out

- **Servers confirm long requests at once** (`experiments/choice/confirm.patch`), so that a pause shows in a round trip. `groups` went from
  13.8 to 13.5 and `spread` from 7.3 to 7.0, for a further message on every request of over 2 ms. Messages are most of a router's cost.
- **Hedging at 1.5 or 1.75 times the expected time.** The p99 moved by under 5%, and hedges on `spread` rose from 2.3% of requests to 3.2 and 4.8%.
- **A smaller `--hedge-after`, or patience.** No change beyond the noise.

## Other models of work

p99 at 15,000 a second, from a build with pieces of 5 and before the budget's stretch, except where marked.

| | Tidemark | Oracle | Pinot | C3 | Prequal, perfect probes |
| --- | --- | --- | --- | --- | --- |
| `heavy-tail`: `groups`; `spread` | 22; 30 (later build) | 21; 20 | 110; 106 | 108; 105 | 89; 40 |
| `flat-cost` | 8.0; 11.6 | 6.5; 8.9 | 63; 106 | 57; 105 | **7.7**; 11.6 |
| `mixed` | 5.1; 6.8 | 2.7; 3.9 | 66; 108 | 56; 107 | **3.7**; 6.8 |
| `shared` | 17; 8.0 | 16; 7.1 | 98; 106 | 96; 104 | 61; 10.6 |

Where every request takes about a millisecond, the p99 is the time to notice a pause and ask again. Only knowing of the pause beforehand beats that.

## On real processes

The reference fleet on one 32-core machine, `groups` at 15,000 a second, p99 in ms. Real runs are about 4 ms above simulated ones, for the oracle too.

| | Tidemark | Its small queries | Oracle | Pinot, hybrid | C3 | Prequal |
| --- | --- | --- | --- | --- | --- | --- |
| Earlier builds, on several hosts | 22.3, 17.3, 19.9, 23.9 | 12.1, 6.5, 10.2, 14.2 | 16.3, 15.4, 20.2, 15.9 | 88.8, 88.9, 89.7 | 83.9 | 61.7, 61.0 |
| 4519b4d | 17.2, 18.0, 19.1 | 6.5, 7.5, 8.6 | 17.4, 15.8, 18.2 | 88.4, 87.4, 89.2 | | |

With the work 2x slower and the busiest server paused at 70% of capacity, the worst second had 367 against 30. That was before the largest queries were refused first.
[Separate machines](whole-headroom.md) were less kind: their network's own tail is as long as a pause.

## What went wrong

A review by someone who had not written it, and the first runs on real processes, found these. Each has a test.

- Requests of one size cannot tell the two terms of the cost apart, and a kind of query with a flat cost ran away to 48 pieces. A query is
  now cut only once a small request has shown the fixed cost. Demanding that proof for each table cost 0.5 ms of p99, so it is inherited.
- Pieces multiply results, since a GROUP BY is as large for half of the segments as for all. The same query passed the limit two times in three.
  Result sizes are now learnt too.
- When a server failed, all of its held pieces went to the other replicas at once. The first second after a kill had a p99 of 50; it is now 21 to 31.
- A hedge that found its server full left its segments stranded, and the answer was `incomplete` where it should have been 429 or complete.
  The history checker caught that on the reference fleet.
- After a pause, a server took its overrun requests for a long queue, and said that it was full.
- A server that had been full was never asked again for the same request. If the retry met a paused replica, the segments were reported missing beside
  a sound one. It takes a full server and a pause at once, so only [separate machines](whole-headroom.md#losing-the-busiest-server) showed it, 5 times in 1.4 million queries.
- Retries after a fault may overdraw the budget, and the debt was never given back, so a later engine error was not retried. The first fix covered failed
  requests only. The audit then found the same after a wiped server, whose replies lack segments but do not fail. Silent and full servers are now covered too.
  That still left the spell itself: three audit runs of three had an engine's error go unretried while another server was wiped. We had documented that as the
  budget's rule, but the debt had nothing to do with the error. Such retries now have a debt of their own, which holds a query that errs everywhere just as before.
