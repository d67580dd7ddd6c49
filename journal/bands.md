# Bands

**Problem.** In replica groups a partition lives on three servers, however hot it is. Extra replicas take seconds to arrive, and until then those three refuse queries beside idle ones.

All figures are simulated, from one run each. Unless said, they are for 120 servers at 45% of the roofline without bands:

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

At 90,000 the step asks for more than the table's 48 servers can do, so it needs copies too. The loss at 150,000 is not explained: the balancer was still copying, and bands of 128 gave 108 ms.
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
