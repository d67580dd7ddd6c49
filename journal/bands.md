# Bands

**Problem.** In replica groups a partition lives on three servers, however hot it is. Extra replicas take seconds to arrive, and until then those three refuse queries beside idle ones.

All figures are from one run each, and simulated unless said. Down to [the full size](#at-the-full-size), and unless said, they are for 120 servers at 45% of the roofline without bands:

```sh
go run -C experiments ./choice place --scale 0.2 --routers 8 --rate 21000 --settle 20s --warmup 2s --duration 12s --band 24 --heat step,period=24s tidemark
```

## Which layout

Each cell is the p99 in ms, with any refusals of 252,000 queries in brackets. A band's length is in segments, so 1 is striping. *No groups* puts each segment on any three of its table's servers.

| Heat | No bands | 1 | 8 | **24** | 128 | No groups |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | 12.9 | 10.1 | 9.8 | 9.8 | 9.8 | 10.6 |
| `drift` | 13.8 | 10.8 | 10.7 | 10.8 | 10.9 | 12.1 |
| `daily` | 13.4 | 10.5 | 10.4 | 10.3 | 10.4 | 11.0 |
| `step` | 510.9 (756) | 9.9 | 9.1 | 9.3 | 10.8 | 9.7 |
| `surge` | 15.8 | 9.3 | 9.2 | 9.2 | 9.6 | 9.9 |
| `spikes` | 225.9 (132) | 10.0 | 9.6 | 9.6 | 10.2 | 10.5 |
| `newest` | 7.0 | 5.8 | 5.7 | 5.8 | 5.8 | 5.5 |
| `backfill` | 12.3 | 9.7 | 9.4 | 9.3 | 9.5 | 10.7 |
| Servers a query, `steady` | 3.58 | 5.59 | 4.95 | 4.44 | 3.99 | 6.78 |
| Roofline, `steady` | 46,700 | 42,400 | 43,500 | 44,400 | 45,700 | 40,200 |

The period is 24 s for `step`, 15 s for `spikes` and 20 s for the others. `newest` has queries half as costly, so its load is about 21%.

Any band from 8 to 128 does about as well. So the default can be a fixed time, a day, and need not follow each table's segments.
Striping and no groups also end the refusals, but cost more servers a query and more of the roofline.

**What failed: other bands in each replica group.** The hope was that a router would ask an unbanded group when calm, and a banded one when hot, and that converting a table would move less.
At 18,000 a second, with `--settle 10s --duration 8s` and a step at 12 s:

| Bands in the three groups | Calm p99 | A step's p99 (refused) | Work in a step |
| --- | --- | --- | --- |
| None | 12.2 | 231 (145) | 1.06 |
| 32, 32, 32 | 8.7 | 8.4 | 1.01 |
| The same, with other edges and strides | 8.7 | 8.9 | 1.03 |
| None, 32, 32 | 10.2 | 10.9 | 1.13 |
| None, 8, 32 | 14.0 | 16.3 | 1.14 |
| None, none, 16 | 15.6 | 281 (27) | 1.07 |

The code for those is not kept.

## On fleets that did not choose the band

Each of these measures 9 s, but for the one at 150,000, which has 2 s after 40 s of settling. The one at 34,000 has 4 s after 60.

| Scene | No bands | Bands of 24 |
| --- | --- | --- |
| 600 servers, seed 5, a step at 30,000 a second | 7,863 of 271,000 refused | None; p99 7.9 |
| The same at 90,000 | 49,637 of 811,000 refused | **2,956 refused** |
| 600 servers, seed 5, `steady` at 150,000 | p99 21.7; 27 refused | **p99 68;** none refused |
| 120 servers, the usual seed, `steady` at 34,000, a like load | p99 19.5 | 15.9 |
| 180 servers, seed 3, `overlap`, a step at 25,000 | 5,870 of 225,000 refused | None; p99 9.0 |
| 48 servers, seed 9, spikes of 40% at 8,500 | p99 16.0; worst second 47 | 9.1; 10.6 |
| 120 servers, seed 11, `flat-cost`, a step at 25,000, which is a quarter of the roofline | p99 6.8 | **7.3, and 23% less roofline** |

At 90,000 the step asks for more than the table's 48 servers can do, so it needs copies too. The loss at 150,000 is [of the cold start](#the-68-ms).
Where only requests cost, bands are a loss until a partition overloads its servers. That is what `group_band=off` is for.

## Tables that exist already

Queries read recent data most, so little of a table has to be in bands. In the step, with bands of 24:

| Each partition's newest segments that are in bands | p99 | Worst second | Refused |
| --- | --- | --- | --- |
| None | 511 | 793 | 756 |
| 48 to 72 | 19.1 | 93 | 0 |
| 168 to 192 | 12.9 | 14.1 | 0 |
| 720 to 744 | 9.8 | 10.1 | 0 |
| All | 9.3 | 9.5 | 0 |

So the default begins bands after a table's data, and moves nothing. An hourly table is past this step's refusals in three days. An earlier `group_band_from` has the balancer convert it at once.
With `group_size` set, so that the balancer holds segments to their shards, the step gave 9.2 ms with bands, and 714 refusals without.

**A wrong guess: that the balancer could convert a table as it was.** In a warm partition, the replicas that a segment left behind passed for extra ones.
Converting a week took extra replicas to 17%, and a step after 124 s had 3,820 queries refused. The balancer now remembers them, and removes them when the move ends.
A flaky test then showed that it refilled the old servers for being useful, and missed moves that it had ordered as extra copies. With those mended, extra replicas were 4.7%, and 330 queries were refused.
Unconverted, 344 were. So convert a table while it is calm. Remembering moves in tables without bands too made ten times as many copies twice, so it is done only under bands.
A restarted balancer forgets them, and gives them back as it does any needless copy.

## Writers that name their own servers

In a table with `group_size`, the balancer moves their segments to the band's shard. With writers that ignore bands and also put old segments back, 60 times a second on 30 servers, it copied 46,000 replicas in 100 s in place of 30,000.
Such a writer should leave the choice to the store, follow the rule, or turn bands off. A table with no `group_size` stays as its writers lay it out, until it is given one.

## The newest segments

No layout can spread a segment that every query reads, and striping did no better than bands. `tip` gives a third of all queries to one partition's last hours. None was refused in any layout, since such queries are cheap.

| p99 | No bands | 1 | 24 |
| --- | --- | --- | --- |
| `tip,period=24s,share=0.33` | 10.6 | 8.2 | 8.2 |
| `newest` at 45,000 a second, which is 42% of its roofline | 8.0 | Not run | 6.7 |

Past what three servers can do, only extra replicas help. So the picker hands those on from band to band.

## `strict_groups`

One server must have the whole partition, so it can have no bands. **This is not solved:** the step had 9,510 queries refused. The only relief is a copy of the whole partition. More, smaller partitions would make that quicker, which was not measured.

## Why by time, and why recorded

The picker and every balancer must agree on a segment's shard from the segment alone. A count of segments would shift with each compaction, backfill and expiry, and its `start` does not.
The store writes both defaults into the settings, so a later release can choose others and move nothing. They wait for the upgrade's finish, since an older balancer would move each banded segment back.

The store accepts `strict_groups` on a table whose partitions are scattered. Default bands would have made that an outage for a table on which it used to be safe, so there it needs `force`.

## At the full size

These are for 600 servers, on seed 12, which chose nothing above. The balancer believes a sharp rise after one second, with bands or without.

```sh
go run -C experiments ./choice place --seed 12 --rate 30000 --settle 19s --warmup 1s --duration 11s --heat step,period=20s tidemark   # add --band -1 for none
```

| p99 in ms at 30,000 a second (refused of 330,000) | No bands | **24** | 96, over 8 s |
| --- | --- | --- | --- |
| `steady` | 11.9 | 8.2 | 8.1 |
| `step` | 460 (1,441) | 7.9 | 8.1 |
| `spikes` | 396 (814) | 8.3 | |
| `tip` | 10.8 | 7.8 | |
| `drift`, `daily`, `surge` | | 8.2, 8.5, 7.9 | |
| `newest`, `backfill` | | 5.2, 7.9 | |
| Servers a query, `steady` | 5.66 | 6.35 | 5.82 |
| Requests a query, `steady` | 8.40 | 8.03 | 8.08 |

With bands of 24 no second passed 9.3 ms. A query reaches 12% more servers, but makes fewer requests, since its long ones were cut into pieces anyway.
When `tip` takes 60% of all queries, none is refused. Two seconds have a p99 of 107 and 121 ms, until the copies have loaded, and later ones 6.

At 150,000 a second, after 60 s of settling, bands of 8, 24 and 96 gave 16.2, 15.2 and 15.0 ms. So four days would do as well as one on this data.
A day stays the default: a table that exists already gains in a quarter of the time, and one that keeps a week is still on seven shards.

**On real processes,** with 60 stubs and the work slowed twentyfold, at 500 queries a second. The host was overloaded, and the load was sent later in the runs without bands (21 to 36 ms at p99, against 5):

```sh
tidemark lab bench --scale 0.1 --routers 3 --seed 4242 --rate 500 --changes 6 --overload --unwatched 0.9 \
  --server-flags --work=reference,request=10ms,segment=1ms --drill heat-step,heat-tip
```

| p99; worst second, in ms scaled back | No bands | 24 |
| --- | --- | --- |
| `heat-step` | 13.0; 24.9 | 8.8; 13.8 |
| `heat-tip` | 13.1; 21.3 | 9.5; 18.2 |

Every answer was complete and right in all four. So this small step shows the tail, and not the refusals.

**What planning pays.** `BenchmarkPlan`, on a busy machine: 2 µs in place of 1 for 25 segments of a partition, 18 in place of 2.5 for 400, and 3 ms in place of 0.8 for all 400,000. With no groups those take 33 µs, 126 µs and 12 ms.

## The 68 ms

It was measured 40 s after a cold start at 150,000 a second. The balancer needs about 45 s to make its 270,000 copies, and was still making 6,000 a second.

| Seed 5, p99 in ms | After 40 s | After 60 s |
| --- | --- | --- |
| No bands | 21.7 | 19.4 |
| Bands of 24 | 68, 56; 27 on a later build | 15.5 |

In the run with 27, 95% of the queries over 25 ms were of the largest table. In a sample of the slowest, each read every partition or over a hundred hours of one. Copies begin at the newest segments, so only the table's own
96 servers could take those, and that table asks for about twice what they can do. Under bands such a query needs every shard, and waits for the fullest. Without them most need only one.
So bands share an overload out, as they do any load: **a table that is past all of its own servers is slow for more of its queries,** until the copies reach far enough back.

## What failed: copies across partitions

A query of every partition asks 32 servers for a few segments each. So we gave some servers the newest 16 or 32 segments of all of a busy table's partitions ([patch](../experiments/choice/sections.patch), for 1e061590).

| p99; requests a query; the median server's load | 150,000 a second | 180,000 |
| --- | --- | --- |
| As it was | 15.2; 8.4; 79% | 33.9; 8.2; 95% |
| One such server for each 16 workers of the table's heat, 16 segments deep | 15.5; 7.3; 75% | 31.5; 7.2; 91% |
| One for each 30, 32 deep | | 35.1; 7.5; 92% |

They save 4% of the work, and double the copies of writers' new segments. But the tail hardly moves, and the busiest servers stay full. [Larger pieces](pieces-near-capacity.md) would do more.

## Stories that fail with bands

The seeded stories of trouble in `experiments/choice` keep the layout for which their limits were set. With `-story-band 24`, at 1e061590, five failed, and none was traced.
Seeds 545, 1062, 1209 and 1982 of 2,000 had a p99 of 12 to 17 ms after false reports, where the calm one is 5.5 to 6. Seed 186 of the 200 on cutting missed one query.
