# A second search for mechanisms to delete

**Problem.** The deletions in [A few rules for overload](few-rules.md) left the query path as long as before, and doubled the p99 of
the `mixed` model without replica groups. We meant to win that back, and to cut the code by 15%. The first nearly worked. The second did not.

All figures are p99 in ms from `experiments/choice`, seed 77, one run each. Runs differ by about 3%. Each part was switched off by itself in a copy of the code.

## Why `mixed` doubled

In `mixed`, one query in 2,000 holds a worker for a second on every server that it asks. At a quarter of the scale and rate nothing had changed (6.1),
since the busiest server is then 18% busy and not 64%. We first suspected the learnt costs and the hedge budget. It was two errors in the wait, which the deleted parts had hidden:

- A server divided its queue by all its workers, even when three of four were held by long requests.
- A router took a reported queue to drain with time. It hears from most servers rarely, so it took nearly all of them for idle.

| `simulate --shapes spread --work mixed`, 4 or 5 s | p99 |
| --- | --- |
| abcc96d | 6.4 |
| Before | 12.0 |
| Costs never jump; a query is learnt from once; a slower pace; five times the budget | 11.9; 12.5; 11.6; 10.5 |
| The busy share adds to the wait | 9.1 |
| A worker whose request has overrun does not count (kept) | 7.5 |
| A reported wait only fades (kept) | 7.7 |
| Both | 6.6 |
| Both, but pouring the queue over the workers exactly | 6.5 |

At capacity, in the `place` run below, the two cost 16.8 against 15.7, with a fifth fewer requests.

## What each part gains

*Six cases* are `heavy-tail`, `mixed` and `shared` on both shapes, with `simulate --scale 0.25 --routers 10 --rate 8000 --warmup 2s --duration 4s`.
*At capacity* is `place --scale 0.25 --routers 20 --settle 30s --rate 37500 --warmup 1s --duration 2s`.

| Taken out | Effect | |
| --- | --- | --- |
| A guess of 0.5 ms for a wait that was not reported | Better: `mixed` 5.6 against 6.1 | Deleted |
| At most three replicas for a held piece | Within 2% in the six cases, and 3% with `--aged 0.6` | Deleted |
| A second move | None in the six cases. At capacity 18.0 against 17.1 | Deleted |
| A margin on moves that grows with the wait | Within 3%, at capacity too | Deleted |
| Comparing paces before a hedge is called off | Within 5% | Deleted |
| Calling off a hedge at all | Work on `mixed` 1.19 against 1.10, and a ninth more at full scale earlier | Kept |
| A higher price for a server without room | `shared` 18.3 against 11.6 | Kept |
| A query's own replies delay its hedges | `heavy-tail` 26.9 against 24.7. Over three times the hedges on `flat-cost` | Kept |
| A new table inherits all tables' cost | `mixed` 3.35 against 3.12. It matters more just after a start | Kept |
| Larger pieces behind a long queue | Within 4%. It is for servers past their capacity, or in order | Kept |
| A new kind inherits its table's cost; more time for each segment sent | None, but the simulation has one kind and sends in no time | Kept |

That came to about 30 lines. Most of what is left is not tuning. It is the accounting of segments, and remedies that a fault test holds:
probes, beginning again uncut, stuck engines and budgets for errors.

## `flat-cost` is still worse than at abcc96d

At befc5d9 it has 13.0 against 11.5 without groups, and the servers do about 7% more work. One slow query is slow on all its servers, and each
of its requests is learnt from. Segments then seem to cost something, so later queries are probed and cut in vain.
What helps there slows the recovery from odd costs, and fails the seeded troubles' bound of twice the calm p99. None is kept.

| `spread`, 3 s | `flat-cost` | `heavy-tail` | Seeded troubles |
| --- | --- | --- | --- |
| As it is | 12.7 | | Pass, the worst at 1.8x |
| A request's time is divided by how slow its query's earlier ones were | 12.3 | 25.5 | Fail, 3.1x |
| And a pace moves by 0.05, and is reset only by a request 8 times as quick | 11.7 | 23.5 | Fail, 2.6x |
| A segment's cost grows back an eighth as fast, and a pace moves by 0.05 | 12.0 | | Fail |
| All of those | 11.4 | 26.6 | Not run |

## The distance from the oracle

The oracle never asks a paused server. By the model's rates, 2% of queries meet one with groups, and more without. So on `mixed` the p99 is the time to notice and hedge.
Hedging at 1.5 times the estimate gained 8% there, and doubled the hedges on `flat-cost`. On `heavy-tail` the budget is the limit: five times as much in hand gave 19.9 against 24.7, with 80% more hedges.

## A long query that times out

`mixed` without groups lost one query of 120,000 in three runs of eight, and abcc96d none in its one. The one that we traced needed a second on each of 33 servers,
made 81 requests, and did not begin again. We suspect that it was cut into pieces that each took the whole second, but did not confirm that.

## Cutting `scatter`'s surface

With few mechanisms left to delete, we looked for methods that the manual does not show, and for state that repeats other state.
That took `scatter` from 2,280 lines to 2,141, and changed no rule of replica choice. The six cases are within 5%, and the seeded troubles pass, the worst at 1.75x.
With the deletions in `choice`, the query path has 3,949 lines at ebff827, against 4,001 at abcc96d.

| Deleted | In its place |
| --- | --- |
| `Run.Withdrew`, a flag that was set in five places | Callers ask `Awaits` of each open request after an event. That is a pass over a query's requests, which we did not time |
| `Run.Drive`, and the flag that kept a driven run's ids from being reused | `Do` gives each `Send` a copy of its ids. Not timed either |
| A second path to a retry's version, for sources that are not a feed | `Source` and `View` have the feed's own `AtWithin` and `Held` |
| `Run.Plan`, and `Explain` of a query that is only planned | The plan is in `Run.Scratch` |
| `Run.Reject`, `Coordinator.Refuse`, `Request.Peer`, `Half`, `Stats` | `Run.Refuse`, `Snapshot.Server`, `plan.Half`, and a method for each of two gauges |

Two more were tried, and stay:

- Calling off a slow hedge. Without it `mixed` on `spread` has work of 1.23 against 1.11, and a p99.9 of 17.4 against 8.5.
- The flag that some server has reported its load. Asking the request's own server instead was within 3% in the six cases, but 2 of the 2,000 seeded troubles failed, at 2.3x.
