# SQL beside OpenSearch and ClickHouse

## The problem

The old DuckDB example answered 90 small queries a second on a core. On OpenSearch's own data nodes, Tidemark's router reached about half the rate of OpenSearch's.
We set four targets, and built [one command for each](../experiments/peers/README.md). The mix of 35 kinds was fixed before the engine was tuned for it, and all tuning used seed 1.
Figures are of seed 2 unless noted. They were taken at a high priority on a shared machine, at load averages of 200 to 530, so only those taken side by side can be compared. No answer of any system was wrong.

## The dashboard query: met

The target was twice OpenSearch's peak, with a lower p99 at half of that peak. Each measurement here lasted 2 s.

| Three runs | Peak a second, open loop | p99 at half OpenSearch's peak, ms | CPU for a query: router; servers, µs |
| --- | --- | --- | --- |
| OpenSearch 3.5 | 1,951, 2,278, 1,901 | 19, 12, 14 | 550; 2,030 |
| ClickHouse 18.16, from 2018 | 410, 403, 340 | | 4,500; 6,800 |
| ClickHouse 26.7 as a library, unsharded | 818, 733, 619 | | 7,200 in all |
| Tidemark with only DuckDB, before any tuning (seed 1, 64 clients) | 38 | | 51,000; 28,000 |
| Tidemark, HTTP | 5,287, 5,242, 3,965 | 6.2, 11, 5.6 | 250; 320 |
| Tidemark, PostgreSQL's protocol | 6,475, 5,535, 5,691 | 5.7, 5.0, 7.9 | 290; 320 |

The gain is the scan's. The gateway's two cores are now the limit, and the four servers are half idle.
**With shuffled rows on both sides it is missed:** OpenSearch reached 1,260 a second, and Tidemark 2,140, in one run.

## In front of OpenSearch's data nodes: missed

The target was 90% of the peak that OpenSearch reaches with its own router. That was 1,621, 2,367 and 1,948 in these runs.

| Tidemark's processes | Share of that peak | CPU: data nodes; adapters; sidecars; router, µs |
| --- | --- | --- |
| None | | 2,030, and 650 in OpenSearch's router |
| Package `dataserver`, on the router's cores | 81%, 68%, 79% | 2,540; 290; none; 180 |
| Sidecars, on the router's cores | 82%, 64%, 71% | 2,500; 250; 330; 200 |
| Sidecars, on the data nodes' cores | 80%, 69%, 68% | 2,230; 190; 350; 220 |

We credit three things with the rise from a half. Sidecars now [measure how many queries their engine can run](measured-workers.md). [Their hop](sidecar.md#the-hop-a-second-time) takes 30% less processor time.
And the adapter, which had used `net/http` and `encoding/json`, fell from about 570 µs to 250. Each was timed by its processor time, and not by what it alone adds to the peak.

**The roofline.** Both ways are limited by the data nodes' four cores. OpenSearch's router sends them a binary request for one shard. Anyone else must use the search API, and then the data node
coordinates that search too. In a Java profile of a data node behind Tidemark (seed 1), 65% of the samples ran the shards' query, 12% took and planned the HTTP request, 5% merged the node's two shards, and 7% wrote the reply.
So in that run a query took 2,100 µs there in place of 1,650, and even a router that cost nothing would reach 79%. Package `dataserver` reached 79%.

| Way past that | Outcome |
| --- | --- |
| Speak OpenSearch's internal protocol in the adapter | Not built. It changes with OpenSearch's version, and would show nothing about Tidemark. |
| Let both systems pool their six cores (`--pooled`, seed 1) | 134%, 109% and 97% with `dataserver`, and 102% and 89% in the first and last runs with sidecars. We do not count that as met: OpenSearch's own peak fell to 1,270 to 1,740, so it is not its best setting. |

## A million groups, and a million rows: missed

The targets were half of ClickHouse's time for the groups, and the same time for the rows.

| Three runs, ms | Groups | Rows |
| --- | --- | --- |
| ClickHouse 18.16 | 404, 387, 344 | 107, 196, 146 |
| ClickHouse 26.7 as a library, unsharded | 192, 196, 190 | 117, 158, 121 |
| Tidemark before any tuning, HTTP (seed 1) | 2,583, 3,339, 3,009 | 2,731, 2,497, 2,592 |
| Tidemark, HTTP | 346, 290, 341 | 301, 313, 239 |
| The same with `policy=balanced`, which asks four servers and not two | 219, 261, 273 | 246, 243, 253 |
| Tidemark, PostgreSQL's protocol | 625, 622, 559 | 473, 503, 318 |

The rows are 17 MB as columns and 27 MB as JSON. Three hops over loopback need about 40 ms for that, by arithmetic. ClickHouse sends rows while its servers still read.
Tidemark sends none until every segment is accounted for, so its steps add up: about 80 ms on each of two servers, and then 200 in the gateway.
Of the gateway's, 51% writes JSON, and 27% is the rows' passage through its router as base64 inside JSON, which a binary hop would remove.
Over PostgreSQL's protocol the time also includes the driver's reading of a million messages, whereas HTTP's ends at the body's last byte.

## The mix on 100 million rows: missed

The target was 10,000 a second at a p99 of 25 ms, while files are replaced and a server is killed. A query's tenant and range have 17,000 rows at the median, 400,000 on average, and 6 million at the p99.

| | 128 clients, a second | CPU: gateways; servers, µs | p99 of three troubled runs at half that rate, ms |
| --- | --- | --- | --- |
| The whole mix | 1,668 | 3,420; 5,110 | 172, 315, 286 |
| Without the kinds that need DuckDB | 7,560 | 380; 730 | 22, 19, 17 |
| Shuffled files: the whole mix | 572 | 4,020; 34,700 | 245, in one run |
| Shuffled files: without those kinds | 1,156 | 930; 18,800 | 80, in one run |

Rare filters did about as well as the other scanned kinds, with p99s of 21, 18 and 19 ms. No peer was run on the mix, so what an index would gain for them is not known.
None of those runs had a failed query. In two earlier ones, which began with a server that had only just started, 2% were refused as `overloaded`.
In each sorted run two to four of the five new files were not yet in use when the load ended, so those switches were not under load.

**The roofline.** 32 cores allow 3.2 ms for a query at that rate. The scanned kinds take 1.1 ms, so they would need 11 cores, and were limited here by the machine's other work.
The 9% that go to DuckDB take about 80 ms each, which is 75 cores. They also put the p99 out of reach at any rate: alone, on half the rows, their medians were 29 to 49 ms.
[What surrounds DuckDB](duckdbs-fixed-cost.md) is now about 7 ms of that in the gateway. On servers the largest items were decoding Parquet and hashing groups.
In gateways' workers about a quarter was `list_distinct`, which merges `count(DISTINCT)` through a `std::unordered_map`.
[A later entry](duckdbs-floor.md) removes that, and gives what one plain DuckDB needs.
The way to the target is for the scan to take distinct counts, quantiles and expressions of one text column. Tuning will not do it.

## Wrong guesses

- We blamed the sidecar for the gap to OpenSearch's router. With no sidecar at all, most of what is left remains.
- We expected today's ClickHouse to beat OpenSearch on small queries. As a library it spends 7 ms on each. Its server may differ, and was not to be had.
- One of the seven kinds that were meant for DuckDB, by weekday and hour, turned out to be one that the scan takes. We left the mix as it was fixed.

## The dashboard on an idle machine

At c954b2b3, on seed 914, which nobody had used. Each cell has the peak a second, and then the p99 in milliseconds at half OpenSearch's peak.

| Run | OpenSearch | Tidemark, HTTP | Tidemark, PostgreSQL's protocol |
| --- | --- | --- | --- |
| 1 | 1,808; 13.2 | 5,974; 4.6 | 6,313; 2.6 |
| 2 | 2,027; 10.1 | 6,311; 2.6 | 6,757; 4.0 |
| 3 | 2,098; 15.4 | 6,639; 3.8 | 6,545; 2.2 |

## The mix on an idle machine

`peers mixed --seed 5 --runs 1`, three times, at c95b1dd7. No answer was wrong. On a busy machine the whole mix had held 830 a second at 170 to 320 ms, and the mix without DuckDB's kinds 3,800 at 17 to 22.

| | The whole mix | Without DuckDB's kinds |
| --- | --- | --- |
| Queries a second from 128 clients | 3,167; 3,182; 3,175 | 19,739; 16,933; 19,454 |
| The open loop's rate | 1,583; 1,591; 1,587 | 10,000 |
| Its p99 when calm, ms | 74; 73; 72 | 9.3; 9.8; 9.8 |
| While files are replaced and a server is killed | 74; 76; 78 | 27; 33; [1,170, with half refused](cold-sql-servers.md) |

In the whole mix the plain kinds' p99 was 14 to 15 ms, and DuckDB's 269 to 321.
