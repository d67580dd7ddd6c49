# Resting a zone, and leaving the preferred one

## A silent zone

A router asks each of a large fleet's servers seldom. When a zone fell silent it learnt of each server apart, and a query paid for each, until the store marked them down about 4.5 s later. Hedges hid only what their budget allowed.

A zone now rests as a server does. That takes three of its servers being late, for at least two queries, with no word from it since the first was asked, and some word from another zone.
Late requests to it are then retried whatever the budget. Any word from it ends the rest.

| Worry | Answer |
| --- | --- |
| A wrong verdict refuses a query | A rest only orders replicas. The zone still gets what no other has, and what the others are too full for. The late request is still awaited. |
| One slow query is late everywhere | It takes two. |
| The router itself is cut off | Then no other zone is heard either. |
| A server is given another zone | Labels are read again whenever the digest of the servers changes. |
| One server of the zone still speaks | The zone does not rest, and the router learns server by server, as before. |

The first form noted a late server only if another zone had spoken since that request. A router with one query at a time, which prefers its own zone, hears the others only through hedges. So it never rested the zone, and asked all 100 of its servers. It now asks six at most.

The p99 in ms, with `choice outage --scale 0.2 --fault pause --settle 0s --warmup 1s --duration 6s fixed`, at about 16,000 queries a second. The zone is silent for 2 s, and the store never says so. No query missed.

| Servers; routers; seed | Calm | The worst silent second, before | After | The second of its return, before; after |
| --- | --- | --- | --- | --- |
| 900; 60; 77, with no bands and the first form | 13.4 | 57.4 | 24.6 | 17.3; 16.6 |
| 1,500; 100; 412 | 8.7 | 38.6 | 11.9 | 10.3; 10.6 |
| 240; 16; 913 | 8.1 | 15.5 | 11.6 | 14.7; 16.4 |

**At 45% of capacity, under moving heat, the target of 2.5 times is missed, and not for want of knowledge.** With `--seed 641 --scale 0.08 --routers 9` and the balancer, the calm p99 was 9.2 ms, and none missed.
A silent zone's seconds were 40, 132, and then 19 to 22. A killed one, which refuses each connection at once, is near the roofline for any rule that detects a loss. Its seconds were 42, 111, and then 16 to 23.
The likely cause of the first two is hot data that has lost a third of its replicas, until the balancer copies it. That was not traced.

On real processes, `lab bench --scale 0.03 --routers 3 --rate 250 --changes 10 --server-flags "--work reference,request=2ms,segment=200us"` ran at a load average near 200. Every answer in the other zones was complete, with no violation.
Six servers in a zone are too few to show the gain, and a second's p99 rests on two queries. Cells are the calm p99; the loss's; its worst second's.

| Drill; seed | Before | After |
| --- | --- | --- |
| `zone-silent`; 31 | 48; 55; 79 | 37; 49; 61 |
| `zone-silent`; 32 | 39; 72; 100 | 53; 68; 132 |
| `zone-killed-local`; 31 | 89; 93; 225 | 49; 54; 78 |
| `zone-killed-local`; 32 | 60; 65; 109 | 44; 62; 101 |

## The preferred zone

`prefer_zone` was a rank, which no wait outweighed. Work left a swamped zone only once its servers were full, after about 500 ms.

A server outside the zone now costs a *price* more. A plain sum was not built: the search for few servers would leave the zone whenever that saved a request or two.
So a local server keeps its rank while it costs less than the price alone, and a calm plan is the same as before. An `affinity` key and the remembered choices of large plans ignore load, as they do elsewhere.

With `choice outage --scale 0.1 --routers 12 --load 0.3 --set replicas=3,prefer_zone=local`, no fault and no bands:

| Price | p99 in the last third, ms | Requests that stay local |
| --- | --- | --- |
| A rank | 222 | 98.5% |
| Twice the work, and 6 ms | 23.6 | 97.6% |
| **Twice the work, and 2 ms** | 21.4 | 95.5% |
| The work, and 2 ms | 17.3 | 89.4% |
| No preference | 11.4 | 33.3% |

Whoever sets the preference pays for traffic between zones, so we took the lowest price that keeps 95%. On seed 640, with `--scale 0.07 --routers 9` and bands:

| Load | A rank: p99; local | The price |
| --- | --- | --- |
| 10% | 16.2; 99.4% | 11.8; 98.4% |
| 35% | 54.2; 98.6% | 13.5; 96.0% |

On real processes, one local server that can answer 50 queries a second was offered 90, beside three elsewhere. The median fell from about 375 ms to 25, and the p99 from about 540 to 49. The local server got two thirds of the requests.
