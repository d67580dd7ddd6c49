# Moving or copying

**Problem.** A few replicas fill up while the fleet is idle. A balancer can move hot data, which
costs no space, or add copies of it. We built both, and three other systems' rules, and ran all of them
under our router in the simulator ([`choice place`](../experiments/choice/README.md#placement)).

**Choice: copy.** It bears a quarter more load, and its queries ask fewer servers, where moving makes them
ask more. But moving comes far closer than we guessed, and needs no extra replicas.

## Steady traffic

![p99 against load for each rule](../docs/placement.svg)

`experiments/reproduce FOLDER placement`: the reference fleet and work, 60 changes a second and 40 ms a copy.
Each point is one run of 3 s, after 1 s of warm-up. `tidemark` (at 5561e68) and `moves` first had 60 s to settle,
from the generated placement. The other rules were given their converged placement for free.

The table has the highest rate tried with a p99 within 25 ms and nothing refused, and in brackets the next one tried.
Rates are in thousands a second, and waits in ms.

| Rule | `groups` | `spread` | Servers a query | Its own roofline |
| --- | --- | --- | --- | --- |
| `fixed` | 25 (30: 3 refused) | 40 (50: 32 ms) | 6.1, 14.8 | **200, 145** |
| `pinot,tenants=3` | 80 (90: 34 ms) | 80 (90: 25.6 ms) | 23.9, 24.1 | 110, 109 |
| `druid,tenants=1` | 80 (90: 31 ms) | 80 (none higher) | 14.4, 14.5 | 147, 146 |
| `pd,split=1.1` | 120 (135: 31 ms, 31 refused) | 120 (135: 273 ms) | 7.3, 6.1 | 190, 203 |
| `moves` | 120 (135: 26.0 ms) | 120 (135: 26.1 ms) | 7.1, 10.7 | 191, 166 |
| `tidemark`, with 3.9% more replicas | **150** (165: 25.6 ms) | **135** (none higher) | 3.9, 6.4 | 230, 203 |

The roofline is all workers at their mean speed, over the mean work of a query on its fewest servers. It depends on the
placement, since each request costs 0.5 ms whatever it reads. That is the difference between the designs. Moving can
relieve a hot partition only by cutting it up, which adds requests and lowers the roofline. Copies can put what is read together
on one server, which raises it.

So we bear 1.9 times the load of Pinot's and Druid's rules, and 1.25 times that of PD's. The goal was twice the best.
Twice PD's 120,000 is above every roofline here, so no balancer under this router could meet it.

## The rules, and what was tried

Settings were tried on `groups` with runs of 1 or 2 s, so these waits are rough. A *miss* is over 1% refused.

**Pinot** evens out each table's counts (`SegmentAssignmentUtils` at 7065e38). Which servers a table has is up to an operator, and
matters more than the rule. `tenants=N` is an operator who knows the load, and gives each table N times its share of the servers.

| Setting | Result |
| --- | --- |
| Balanced, on each table's present servers | 24 ms at 60,000 |
| Balanced, every table on every server | 7 ms at 45,000, but 59 servers a query and a roofline of 58,000 |
| Balanced, `tenants` of 1, 2 and 3 | a miss at 75,000; 115 ms at 90,000; 13 ms at 75,000 |
| Replica groups, `each=4,tenants=5` | 15 ms at 60,000 |
| Replica groups, six settings with `each` from 2 to 8 | at 75,000, from 121 ms to a miss |

**Druid** keeps apart segments that are close in time (`CostBalancerStrategy` at 94b49d2). In one tier of all servers it has
8 ms at 45,000, with 65 servers a query and a roofline of 56,000. On each table's present servers it has 10 ms at 60,000.
Our first version missed even at 45,000, because the same three servers tied for ever and routers had no other choice. A tenth of noise
in the cost mended that. Tiers that overlap (`tenants` of 2 and 4) missed at 75,000, and were not tried again with the noise.

Below about 70,000, the wide layouts have a *better* p99 than ours (9 to 10.5 ms against 12 at 30,000 on `groups`), since they run
a large query on more servers at once. They pay with 1.5 to 1.9 times the work.

**PD** moves a replica from a store that is 5% over the mean to one that is 5% under, and splits a region that is too hot
(`hot_region_solver.go` at ce32a90, `hot_region_rank_v2.go` at 9fa4bfd, `hot_region_config.go` at f01f377). Its load is the median of five
10 s reports. We took a region to be 256 consecutive segments of a partition, split at the median of their work. This flatters it
three ways: it gets our samples of work, its ranks are replaced by the move that evens two stores most, and `spread` is gathered into
regions for free, which copies most of the fleet.

| Split at this share of a server's mean load | 0.2 (PD's own) | 0.5 | 0.8 | 1.1 |
| --- | --- | --- | --- | --- |
| p99 | 18 ms at 105,000 | 21 at 120,000; 84 at 140,000 | 35 at 140,000 | 31 at 135,000 |
| Servers a query | 9.8 | 7.7 | 7.4 | 7.1 |

**`moves`** is our best design with no copies. It splits a region until it needs at most 0.6 of its three servers, gathers warm
regions that are scattered, and makes the moves that lower the sum of squared loads most for each segment copied. Splitting at 0.15,
0.25, 0.4 and 0.6 gave 12.3, 9.5, 8.8 and 7.1 servers a query, and much the same p99.

**Our wrong guess** was that moving could not work, because a hot partition's three servers are full wherever it is. But the
heat is in its newest few segments, and those can be parted. An early `moves` reached 120,000 with 20,000 replicas copied,
while the first copying balancer (f8de687) had 57 ms there after 166,000. What moving cannot part is one segment that needs more than three servers.

## Moving heat

`prescient` is our balancer, also told each partition's peak in the coming minute. It prepares for twice that peak. With the peak
alone it had 19 ms on `surge` where it now has 14, and 16 on `step`.

These are the hardest 5 s of each kind, at 60,000 on `groups`, not whole runs: `--settle 35s --warmup 1s --duration 5s`, with
periods that put the peak or the onset there. They are quicker than the kinds' usual minute. The balancer is that of f8de687.
A cell is the p99 in ms, or the share refused.

| `--heat` | `prescient` | `tidemark` | `moves` |
| --- | --- | --- | --- |
| `drift,period=26s` | 12.5 | 14.6 | 12.9 |
| `daily,period=26s` | 13.5 | 13.9 | 13.9 |
| `newest` | 7.5 | 7.6 | 7.9 |
| `surge,period=26s` | 13.8 | 0.2% | 0.7% |
| `backfill,period=26s` | 12.0 | 6.9% | 6.5% |
| `step,period=37s` | 14.2 | 10% | 6.5% |
| `spikes,period=20s` | 13.6 | 4.4% | 4.3% |

It beats both on every kind, though by little more than noise on the first three. The balancer of 5561e68 was run on `surge` only:
11.2 ms when prescient, and 0.4% refused when not.

**On `newest` it did not beat the other systems' rules.** It prepared only for partitions whose heat was rising, and there none is, so it was just our balancer. It now prepares
for twice every peak. These are p99s in ms on `groups`, each from one run of 2 to 5 s, with the work against today's and the servers a query at 30,000:

| Rule | At 150,000 | At 30,000 | Work | Servers |
| --- | --- | --- | --- | --- |
| `prescient` | **8.2** | 7.3 | 1.0 to 1.1 | 5.4 |
| `tidemark` | 9.1 | 7.3 | 1.0 to 1.1 | 5.5 |
| `moves` | 56 | 7.4 | 1.05 | 6.0 |
| `pd,split=1.1` | 9.0 | 6.9 | 1.18 | 7.7 |
| `druid,tenants=1` | 371 | 6.3 | 1.32 | 9.5 |
| `pinot,tenants=3` | 519, and 0.8% refused | **5.6** | 1.83 | 16.0 |

So it wins under load, and still loses at 30,000. There the median server is 8% busy, so there is little queueing for foresight to save, and the p99 falls as a layout cuts each query
over more servers. Preparing for 4 and 8 times the peak gave 7.2 both times. We do not follow the wide layouts, since a query is to take at most 1.1 times today's servers and work.
Those three rules were not run on the other kinds of moving heat.

## The simulator's speed

A profile at 120,000 a second found nothing cheap to gain. The event heap is 3% of the time, and allocation and collection 4% each.
The rest is spread over the product's own planner, router and queue. Huge pages gained nothing.
