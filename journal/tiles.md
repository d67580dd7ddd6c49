# Tiles: another layout in one replica group

**Problem.** [Bands](bands.md) took a query from 5.9 servers to 8.0, and at 30,000 queries a second that [fills 32 cores](cost-of-a-request.md#three-builds-afresh). We wanted the requests back, and the spreading kept.

**Outcome: nothing in the product changed.** The layouts that the store can express today all trade the spreading for requests. One that it cannot express asks 3.5 servers, and keeps the spreading.
It exists only in the lab's generator, in [a patch](../experiments/tiles.patch). **No table of the product gets it.**

## Why the planner cannot help

A shard's three replicas hold the same segments, and no two shards of a table share a server. So a query needs one server for each shard that it reads, and the planner already asks no more.
Of 10,000 queries of the reference mix, by a greedy cover:

| Servers that they add to the mean | Share of queries | No bands | Bands |
| --- | --- | --- | --- |
| Queries of one partition | 56% | 0.56 | 2.05 |
| Of a few | 20% | 0.49 | 1.00 |
| Of every partition | 24% | 4.92 | 4.92 |

We had looked only at what bands added. But most requests come from the last row, which asks up to 32 servers for a few segments each.

## Layouts that lost

Each is one simulated run on seed 12, with 600 servers and the balancer. *Servers* is the greedy cover again, with no extra replicas.

```sh
go run -C experiments ./choice place --seed 12 --settle 19s --warmup 1s --rate 60000 --duration 4s --heat step,period=20s tidemark
go run -C experiments ./choice place --seed 12 --settle 19s --warmup 1s --rate 30000 --duration 4s --link 4ms --stalls 0.01 tidemark
```

| Layout | With the patch | Servers | The step's p99, ms (missed of 240,000) | On the link: requests; p99 |
| --- | --- | --- | --- | --- |
| **Bands of a day, as it is** | | 7.97 | 8.4 | 6.74; 25.8 |
| No bands | `--band -1` | 5.97 | (2,958) | 6.51; 28.9 |
| Bands of four days | `--band 96` | 6.81 | 219 | 6.22; 27.2 |
| Of a week | `--band 168` | 6.41 | 517 | 6.24; 26.5 |
| A partition goes round only 2 shards | `BAND_CYCLE=2` | 6.44 | 482 (148) | 6.23; 27.5 |
| 3 | | 6.69 | 205 | 6.08; 26.8 |
| 4 | | 6.88 | 109 | 6.18; 26.7 |
| 8 | | 7.36 | 10.4 | 6.38; 26.2 |
| Three days, with each group's edges a day apart | `--band 72`, `BAND_STAGGER=1` | 6.78 | 217 | 6.16; 26.8 |
| One group has no bands | `BAND_PLAIN=1` | 5.97 | 13.4 | 6.47; 36.0 |

Where servers take time, bands cost only 4% more requests, since long requests are cut anyway. A step at 30,000 a second hides these losses: no layout with bands passed 12 ms there.

## Tiles

Two replica groups keep their bands. In the third, one server has a *tile*: one band of eight neighbouring partitions. A query of a day of 32 partitions can then ask 4 servers.
The planner finds that cover unchanged, and uses the other groups when the tile's server is busy. Each server still has an even share of the data.

The planner gives a server 2,048 segments before it asks another replica, which is too many for a tile. The patch can lower that *share* to so many pieces' work (`SPILL`), so only cheap queries gather on few servers.

On real processes with stubs that answer at once, by [the method](cost-of-a-request.md#three-builds-afresh) of the three builds. Each range is of three runs. Every answer was complete and right.

| Median; p99, ms | With the patch | Servers | At 10,000 a second | At 30,000 | A change's median there |
| --- | --- | --- | --- | --- | --- |
| Bands | | 8.0 | 1.15 to 1.19; 3.7 to 3.9 | 12.6 to 13.3; 62 to 64 | 11.4 to 11.9 |
| Tiles | `BAND_TILE=8` | 3.5 | 0.81 to 0.87; 2.1 to 2.3 | 1.0 to 1.2; 3.2 to 6.6 | 5.7 to 6.3 |
| Tiles, one group without bands, and a share of three pieces | And `BAND_PLAIN=1 SPILL=3` | 2.2 to 2.4 | 0.82 to 0.90; 2.3 to 2.5 | 0.93 to 0.95; 2.9 to 3.2 | 5.8 to 5.9 |

Such stubs show all of the gain and none of the cost, so we simulated servers that take time. On seed 12, each part alone:

| p99, ms | Calm, at 30,000 | The step | On the link: requests; p99 |
| --- | --- | --- | --- |
| Bands | 8.1 | 8.4 | 6.74; 25.8 |
| A share of one piece | 8.0 | 8.0 | 6.87; 25.8 |
| Tiles of 8 | 10.0 | 9.5 | 4.67; 27.9 |
| Both | 8.7 | 8.3 | 4.98; 26.6 |
| Tiles of 8, and three pieces | 9.9 | 9.2 | 4.59; 27.3 |
| Tiles of 4, and one piece | 8.5 | 8.4 | 5.30; 26.3 |
| Tiles of 8, and one group without bands | 13.5 | 17.8 | 4.52; 37.4 |
| That, and three pieces | 10.7 | 12.5 | 4.34; 28.0 |
| That, and one piece | 9.1 | 10.8 | 4.84; 27.0 |

Then on seed 47, which chose none of these. Each is one run.

| | Bands | Tiles of 8 | And a share of one piece | Tiles of 4, and that share |
| --- | --- | --- | --- | --- |
| Calm at 30,000: median; p99 | 1.56; 8.1 | **1.78; 10.0** | **1.75; 8.5** | **1.64; 8.5** |
| Its requests a query | 7.94 | 6.81 | 6.53 | 6.71 |
| On the link: median; p99 | 6.48; 25.8 | 6.33; **27.8** | 6.26; **26.5** | 6.31; **26.5** |
| Its requests | 6.77 | 4.60 | 4.92 | 5.24 |
| `tip` at 30,000: p99 | 7.3 | **8.9** | **8.0** | **7.8** |
| A step at 60,000: p99 | 10.3 | 9.9 | 8.6 | 9.1 |
| A step at 90,000: missed of 270,000 | 6,141 | 1,916 | 1,866 | 0 |
| Steady at 180,000, after 60 s: p99 | 22.1 | **25.3** | 21.7 | 21.4 |
| A lost zone: rate; p99 meanwhile | 9,043; 19.0 | 10,615; 23.6 | 10,615; 20.4 | 10,384; 20.9 |

The last row is `choice outage --seed 47 --scale 0.1 --routers 9 --duration 45s --fault kill`, whose rate follows each layout's roofline. It missed no query. The zone with the tiles was not the one lost.

So tiles with the smaller share save a quarter of the requests on a slow link, and cost 3 to 5% of a calm p99, and up to 12% of its median. The simulated link does not slow down as packets fill it, so it gives no credit for fewer.

## Why it is not built

The store's picker and the balancer give each shard one set of servers. Under tiles a segment is in two shards, one for some replicas and one for the rest. That changes how both learn a shard's servers, tell an extra replica from a due one, and repair.
That is too much to change just before a release. The simulated tables had no `group_size`, so the balancer did not hold them to any layout.

Not measured: separate machines, stubs that take time, and tables that prefer their own zone, where only one zone's routers would see tiles.
A table also has more sets of three servers that hold some segment's every replica, so three losses at once are likelier to lose something.

**Build this next,** starting from tiles of 4 and a share of one piece. The smaller share alone gained too little to be worth its further requests.
