# Following the load

## Problem

At 30,000 queries a second the fleet's workers were 14% busy and three replicas were full. A prototype that learnt heat once, and copied in no time,
showed that a few percent more replicas cure that. The product's balancer has to do it while copies take 40 ms each, writers change the hot segments,
the heat moves, and the balancer itself may be killed or doubled. [Moving or copying](moving-or-copying.md) has the rival designs, and
[How heat travels](how-heat-travels.md) the measuring.

The roofline is 2,400 workers at 0.9 of full speed over 11 ms of work a query, or about 200,000 queries a second. Copies raise it a little, since they can
put what is read together on one server.

All figures below are simulated (`choice place`), one run each, of 2 or 3 s after 120 s of settling. Two runs of one setting differ by about 1 ms. The query
path changed under us three times, so only figures in one table compare. At f8de687 and ca2d475 the constants can be set from the environment.

## The design

**The placement is the only state.** A list of "our copies" in memory was the first idea. Two balancers would each have trimmed the other's, and a restart would
have lost them all. So every second the balancer values whatever is listed, whoever listed it.

**A model, not the measured load.** Measured load lags by the time that copies take, and a full server hides its demand. So samples only say how much work each
*stretch* of a partition gets. The balancer then predicts how routers would share it, by pouring it over the stretch's servers until they are level. That
is the least of one cost, and a copy is worth what it takes off that cost. Replicas that are still loading count, so it does not order the same relief twice.

**The price of space rises as the budget fills,** so the budget is not spent on the first things that are a little warm.

**A spike is cut by the partition's median second.** A median for each stretch would have been simpler, but an old stretch is read rarely and hard, and its median is zero.

## What each part gains

At 150,000 a second on `groups`, at f8de687, starting from a price of 0.0003, a reliance of 0.15, and copies of older stretches at half their worth:

| Change | p99, ms | Extra replicas |
| --- | --- | --- |
| None | 24.4 | 3.4% |
| Price 0.0015; 0.00005 | 35.0; 21.5 | 1.9%; 3.9% |
| Reliance 0.05; 0.4; 1 | 40.4; 20.4; 19.2 | 2.0%; 3.8%; 4.2% |
| An older stretch alone is worth all; a twentieth | 26.8; 21.2 | 3.7%; 3.2% |
| First stretch of 16; 128 segments | 27.6; 22.3 | 2.9%; 3.7% |

*Reliance* was the surprise. We expected level servers to be enough. But a stretch with just enough replicas needs routers that never err, and the term that
pays for one more choice halves the p99.

We also expected *bands* to win: different servers taking different periods need a quarter of the copying, and load in parallel. They do relieve a sudden
surge sooner, and then leave it worse. With a third of all queries on one cold partition:

| | Refused | p99 after 15 s | After 30 s |
| --- | --- | --- | --- |
| Bands allowed at half their worth | 15,574 | 48 | 27 |
| Every copy starts from the newest | 18,449 | 471 | 10 |

A server with only an old band takes only pieces of large queries, and the model credited it with more. Bands are now barred.

On the final design, at ca2d475 and 150,000 a second:

| Change | p99, ms |
| --- | --- |
| None | 19.5 |
| A copy goes to the emptiest server, and not to the least busy | 32.8 |
| Reliance 0.25; 1 | 20.4; 20.1 |
| Price 0.00005 | 19.8 |
| Relief weighed by the level squared, and not its fourth power | 19.8 |
| Requests not bound to their oldest stretch | 20.0 |

The last two gain elsewhere. The fourth power keeps an idle fleet from copying: at 30,000 a second it takes 0.3% more replicas where the square took 1.9%, for the same 12 ms.
Binding is for short queries. With each on the newest 2 to 7 segments, the balancer copied the newest 4 many times and left the first servers 94% busy,
because a stretch was credited as if its work could move alone. With binding the first stretch can be 8 segments, and not 64.

## What went wrong

| Seen | Our guess | Cause | Fix |
| --- | --- | --- | --- |
| Without groups, one server at 186% beside 60 idle ones | Routers prefer a whole copy, so the model needs a term for that. With it the p99 rose from 19.5 to 27.5, 29.9 and 43.1 ms | The planner made the copy the leaf's only *home*, and never looked at the scattered replicas | Homes may not hide half of the replicas. Under a surge the p99 fell from 524 ms to 8 |
| 1,200 copies a second under steady traffic | Noise in the heat | Extra replicas made servers look full, so levelling moved cold data. A move that never ended also fought the rule that keeps a hot stretch whole | A server is over its share only without what may be extra |
| With a small budget, the same copies came and went each second | | The price of space swings a hundredfold with one copy | Give a copy back early only for a named one that is worth ten times as much |
| Two balancers passed the budget by a fifth | | Each spent all that was left | A plan takes half. A strict half then barred the one useful copy of a small fleet, so the first may be larger |
| A plan never ended when most replicas were surplus | | It gave back one at a time, with no bound | A plan orders one second's steps |
| Forming groups under load left a quarter more replicas | | Where shards go by name, the plan took a group's own servers for copies, and gave back nothing | A release counts only segments that can really go |
| On separate machines, 98% busy where 45% was due | Hedges on a slow network | Each of 20 load machines probes every quiet router with a real query, which nearly doubled the load | Count the probes |

## What steady traffic copies

We had put 110 to 220 copies a second down to writers undoing the balancer's work. The simulator now says why each replica is loaded, and that guess was wrong.
These are loads a second on `groups`, from 300 s to 420 s after the start, at 735f76d for 30,000 and e9b4b1c for 150,000 (`experiments/reproduce FOLDER heat`):

| The replica is | At 30,000 | At 150,000 |
| --- | --- | --- |
| Of a segment that a writer has just added to a hot stretch | 44 | 199 |
| One that a writer's `put` or `move` had unlisted | 4 | 6 |
| A further copy of old data | 2 | 5 |
| One that the balancer had given back, or a levelling move | 0 | 0 |

So there is no churn to end. A new segment that lacks its neighbours' copies sends every query of the newest data back to three servers, so the first row is
the price of relief by copying. It grows with the copies: in the hottest table of `flat` the newest segments have 186 each, and the fleet loads 1,300 a second.
Before that, the generated placement is levelled once, which takes 98,000 moves and 100 s at 30,000. A short run counts those too.

## A table with no partitions

`flat` had a p99 of 503 ms at 100,000 a second, and refused 0.2%, with nearly half of the budget unspent. A dump of the model showed the hottest table's newest
261 segments with up to 178 copies, and the next 256 with none, though their servers were predicted 116% busy.

One copy is at most 320 segments, so going further back takes a server that already has the newer ones. Such servers were known by having the *newest* stretch.
But all of that stretch's work is credited to the older ones that are read with it, so it earned no copy, and only 15 servers had it. Partitioned tables hid this, since a hot
partition there seldom needs more than the first copy's length.

| Change, each on top of the last | p99 at 100,000, ms |
| --- | --- |
| A server that has most of any stretch may go further back | 79, none refused |
| A useful copy also gets the newer stretch that is read with it | 42 to 55 in three runs; 31 on another fleet |
| Then: a tenth of the price, which spends 4.2% in place of 3.1% | 37 |
| Or: a server with a scattered part of a stretch counts as 0.2 or 0.5 busier ([patch](../experiments/choice/following-load.patch)) | 54; 52. On `spread` at 135,000: 21.2; 28.7, from 20.7 |

The first two are kept. The second at first took newer stretches of any length, unpriced. In half of the starts at 150,000 the balancer then had only 1.5 to 1.7% more replicas after
30 s, in place of 2.1 to 2.3%. Our guess is that those orders used up each plan's allowance. It now takes only stretches under 64 segments, and seven starts had 2.0 to 2.4%.

**It still misses 25 ms** above 60,000: 17 ms there, 31 at 80,000 and 48 at 100,000. Servers with a long whole copy are 99% busy where the model predicts 60%, and the median server is 47% busy.
The model lets the 48 servers with scattered replicas take their part. Routers seem to avoid them, since that means some twenty requests in place of one.

## The floor of a sudden step

When a cold partition takes a third of 30,000 queries a second, 35,400 are refused: 28,800 in the 5 s before the first copy is ordered, and 6,600 while copies load, at 25 segments
a second on each of some 75 servers. The p99 is back within twice calm after 16 s.

A spike of 3 s must copy nothing, and until then it looks the same. So no balancer refuses under 3 × 5,750 = **17,000**, even if copies took no time, and with our loading that is **24,000**.
The other 11,000 are the fourth and fifth seconds. We tried believing the fourth report, if it and the first add up to more than a spike could leave
([patch](../experiments/choice/following-load.patch)). That refused 28,600 in place of 34,900, with the step at the start of a report.

It is not kept, since the reports cannot tell 3 s from 4. Under one steady overload a server reports from 7 to 23 times its capacity, and goes on reporting it for a second
after the spike ends. The rule made `TestASpikeOfThreeSecondsCopiesNothing` fail. Even the median was fooled by one of three simulated spikes of 2.5 s, and copied 3,700 replicas.

## Not solved

- **Workers that share cores** look idle until they are overloaded. With 64 workers on 4 cores and 50,000 a second, 1,083 queries were refused in the first 10 s and none later.
- **A spike under 3 s** was refused as before, by design. [Balancing through an outage](balancing-through-an-outage.md) dropped that rule.
- **One machine** cannot show the higher rates. The routers and stubs take about 2.3 ms of CPU for each query there, so 32 cores are full at about 12,000 real queries a second.
  Stubs that wait for a core then look hot, the balancer copies more, and that takes more CPU. At 15,000 real queries a second abcc96d refused 3%, and this build 3 to 9% with the load two seconds late.

## After the query path lost six mechanisms

At a9cd208, 150,000 a second had a p99 of 19.5 to 19.7 ms with groups and 23.1 to 23.8 without, on three fleets each, and 17.7 and 18.3 on servers that keep the order of
arrival. At 7f9657e groups had 19.3 on two fleets, and `spread` went from 17.3 to 20.2 at 135,000, and to 31.1 at 150,000. Without a balancer, `mixed` on `spread` went from 6.4 to 11.9 ms, which
the runs at reduced scale had not shown. We did not find which deletion did that. The figures from real processes are all from before it.
