# What changes cost a query

## The problem

At 30,000 queries a second on one machine, 60 changes a second may add 10% to the p99. They added 21%, but that compared
separate runs on different seeds, and one build differs from itself by as much from minute to minute.

## Measuring it

`lab bench --changes 60,0` now runs the same queries with and without changes, in turns. That is too slow for a dozen
designs, so `experiments/tail/slices.patch` (for 20fca5f) gives each half second of one run a mode, drawn so that every process agrees:

```sh
KNOB=0,1,1h,1b,1i,0i tidemark lab bench --scale 1 --rate 30000 --duration 90s --warmup 6s --unwatched 0.9 --overload
```

Every answer was checked. The *fast* machine has 32 Zen 5 cores, of which the fleet uses 15. The *slow* one has 32 Zen 4 cores, of
which it uses 23. Each figure is one run's p99, as a rise over the same run's slices with no changes.

| | Mode | Fast, % | Slow, % |
| --- | --- | --- | --- |
| With no changes, the p99 is | `0` | 1.2 to 1.4 ms | 3.5 to 4.2 ms |
| **As it is** | `1` | 8, 3, 4, 3 | 28, 16, 19, 19 |
| The feed held back, so that routers apply nothing | `1h` | 3, 2, 1, 0 | 13, 17, 31, 8 |
| The feed in batches 30 ms apart | `1b` | 4, 0, 1, 2 | 20, 14, 21, 9 |
| Routers woken one at a time | `1s` | 3, 5, 7, 2 | 24, 16, 38, 17 |
| Commits 30 ms apart | `1w` | 3, 4, 3, 2 | 25, 13, 14, 11 |
| Stubs do not sync, which is unsafe | `1n` | 6, 5 | 40, 27, 55, 17 |
| Members on one processor each | `1g` | 7, 4 | 10, 10, 39, 9 |
| Members at idle priority | `1I` | 1, 4, 3, 0 | 50, 22, 127, 19 |
| The store on two cores of its own, with and without changes | `1i`, `0i` | 5, 4 | 12, 6, 4, 7 |
| Every role on cores of its own, likewise | `1P`, `0P` | 6, 2 | 28, 2, 6, 7 |

Two more runs on the slow machine are left out, because its host was taking cores away. Their p99 went from 6.6 to 18 ms and from 26 to 59 as it is,
and from 6.2 to 7.6 and from 20 to 26 with the store apart.

## Where it goes

Changes cost the members 0.3 to 0.4 cores, and the 40 routers 0.2 together. I expected the routers' share to be the cause, since each
change wakes all of them at once. On the fast machine it is about half of a rise that is within the target anyway. On the slow one,
holding the feed back altogether leaves most of the rise, and moving the store to its own cores removes two thirds of it. So it is mostly
the members competing with stubs and routers for a nearly full machine, which a fleet on separate machines does not have.
Why that is worse than their 0.4 cores suggest was not traced.

## The choice

**The product is unchanged.** `lab bench --split` gives each role its own cores, but the published figures do not use it.

Batches looked like the best of the designs, and were built: a member rested 25 ms after each release to 13 or more routers (8cb508d). They gained 0.04 ms on the fast
machine. On the slow one, in alternating runs at 30,000 queries a second with under 0.35 cores stolen, they gained nothing:

| | Queries' p99 | Lag to the last router, p99 |
| --- | --- | --- |
| Batches | 4.8, 6.4, 6.7 ms | 33 to 35 ms |
| None | 4.4, 4.5, 4.9, 5.3, 5.7, 5.8 ms | 12 to 14 ms |

At lower rates their lag was 40 to 49 ms against 20, and it passed the limit of 50 in runs that lost cores. So they were taken out (113a8dd).
