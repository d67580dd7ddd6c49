# Born among hot segments

## The problem

[The second run of the whole target](where-the-time-goes.md#what-stands-in-the-way) refused 0.8% of its queries for a few full servers. [We suspected](hot-servers.md) the writer's new segments, which had three replicas until the balancer's change got through.

## What that run shows

It kept one refusal's text for each load machine and second. We weighted those by the second's count, and made the scene's tables, queries and writer again from its seed. The writer's draws depend on timing, so its segments are like the run's, and not the same.

- **The full servers were the hot tables' own.** 90% of the refusals named one of the 192 servers of the two tables between which the heat was passing.
- **A quarter of all queries read one of the writer's 800 segments.** The busiest of those was read 2,400 to 5,000 times a second. At the run's 3.5 ms a request, three servers of four workers can take 3,400, and two can take 2,300.
- **The balancer was slow by itself.** It logs in the first round after each 5 s. Its lines were up to 25 s apart while a zone was away, with one core busy for most of that time.
  Gaps of 10 s or more cover 58% of the measured seconds, the store's outage among them, and 74% of the refusals.

At the full size in simulation, the balancer's rounds took 3 to 6 s with a zone away. Of 680 refusals, 491 were for a request in which only a writer's segments lacked extra replicas. So the cause holds, and the balancer's own time made it worse.

## The changes

1. **New data is born with its neighbours' extra replicas,** also when its writer names servers.
2. **A segment that a writer moves keeps its own.** A `replicas` op stays exact if it only removes one server, or has `if_version`, as a balancer's does.
3. **A decision looks at one absent server of each site,** and not at all of them. With 1,000 down it takes 5 µs, against 264 (`BenchmarkTargetInAnOutage`). That was 70% of the balancer's time in the outage.
4. **A plan is for one second.** After a long round it was for up to ten, which made the next round long too. The run's log often shows just over 50,000 segments pending, at a rate of 5,000.
5. **Mildly warm partitions take turns.** Most of a plan's time went to thousands that have under a quarter of a worker's work. The balancer went from 0.58 of a core to 0.43, and its usual plan from 0.4 s to 0.2.

## The first design, and what a second reading found

At first the store guessed heat from the neighbours' listings, and treated an inherited replica as a named one that it did not wait for.

| Fault | Now |
| --- | --- |
| With no balancer, copies were handed on and never given back. A bound of 256 in a row began again at each compaction or gap. | The balancer's status names the partitions whose copies are of use. Its word stands for a minute. An older balancer or member passes none on, so nothing is inherited. |
| A writer that is quicker than the balancer's round kept the copies alive in a cold partition. | The same. |
| The store did not know the budget. | It may take half of the room that the status reports, by count. Over the budget by count or by size, nothing is inherited. |
| An extra replica could stand in for named ones that had failed to load, or outvote their digest. A broken link to one could order a second wait. | The change is judged without them. They are listed offline unless all have loaded by the commit, and the roster then puts each online. |
| Data that a writer sent to a cold tier inherited servers of the hot one. | They must share a tier with a named server, and a zone if the table requires one. |
| Two checkers allowed the servers of any segment that had ever been hot, one of them server by server. A third, that of `lab fleet`, allowed none. | Each wants one donor that had them all while the change was on its way, and a named server online. |

No log has the balancer's word or the budget, so the checkers cannot hold the store to those. Scenario files do.

## Simulated

One run each, with the balancer's own CPU time on a busy machine. Work takes 16 times as long at a tenth of the rate, so servers have 62% of the reference capacity. A server still refuses at 500 ms.
An inherited replica is online a tenth of a second after its change. `--no-heirs` leaves out the first two changes.

```sh
go run -C experiments ./choice outage --servers 3000 --tables 5000 --segments 20000000 --largest 400000 --seed 3801 --routers 12 \
  --heat drift --load 0 --rate 10000 --work reference,request=8ms,segment=800us --lab-changes 1000 --ramp 10s --own-time \
  --change-takes 200ms --load-each 1ms --settle 25s --warmup 3s --duration 36s --fault kill tidemark   # 4 minutes and 4 GB
```

| Scene | Rule | Refused | p99 in each third, ms | Loads of new data |
| --- | --- | --- | --- | --- |
| That one, of 360,000 queries | Before | 680; again, 716 | 130; 428; 151 | 11,912 |
| | The balancer's two changes alone | 429; again, 567 | 127; 356; 148 | 24,494 |
| | And new data inherits, by the first design | 99 | 122; 205; 129 | 91,638 |
| | **The first four** | 0 | 122; 154; 127 | 90,822 |
| Not tuned on: seed 4417, for 24 s | The first four | 0 | 125; 153; 126 | 70,280 |
| | All five | 0 | 120; 147; 124 | 76,522 |
| Not tuned on: seed 5903, for 24 s, the zone silent, and the balancer's changes take 700 ms | All five | 0, and 1 missed before the fault | 124; 195; 124 | 48,893 |

## When changes take a second

A real run on a stalling disk still refused 1,403 queries with no fault. The simulator showed the like on 192 servers, with 70% of the queries on one partition's newest segments:

```sh
go run -C experiments ./choice outage --servers 192 --tables 6 --segments 60000 --largest 20000 --seed 107 --routers 3 --load 0 --rate 1500 \
  --heat tip,period=1s,share=0.7 --work reference,request=20ms,segment=100us --lab-changes 150 --ramp 10s --own-time \
  --change-takes 1s --load-each 1ms --settle 12s --warmup 2s --duration 45s tidemark
```

Nearly every refusal was for one segment that had just fallen from 30 to 50 replicas to three, for one of two reasons.

- **A writer named three of its servers,** and any listing that only removed servers was exact. Now only the removal of one is.
- **The partition had so many copies that none was worth much,** so the balancer no longer named it. Now it names any that has copies and half a server's work.

| Refused, of 67,000 | Seed 107 | 108 | 109 | 110, not tuned on |
| --- | --- | --- | --- | --- |
| Before | 12 | 2 | 1,239 | 3,876 |
| The second change alone | 20 | 7 | 421 | |
| That, and inherit from the segments before its end too | 2,255 | 3 | 283 | |
| **Both changes** | 5 | 0 | 222 | 0 |

The third row was our first guess at the cause, and was dropped. One episode decides each figure, so they vary much between runs. The 222 were not traced.

## On real processes

`lab fleet local` ran 192 stubs with that work and heat, on seed 93, at 2,300 queries and 200 changes a second. That was before the changes of the last section. No answer was wrong.
The machine had five to seven times as many threads as cores, so only runs that were side by side compare well.

| Refused, of 69,000; p99, ms | Before | After |
| --- | --- | --- |
| Side by side | 71; 631 | 0; 320 |
| Again | 172; 1,074 | 12; 848 |
| In turn, three runs each | 12, 72 and 4,114 | 0, 4 and 601 |

The final code ran once beside the code from before, on seed 107, at 1,500 queries and 150 changes a second. Without the last section's changes it had missed 3,555 and 4,207 in that scene.

| Missed after the warm-up, of 105,000 | No fault | A zone is lost | The leader dies | A burst of writes |
| --- | --- | --- | --- | --- |
| Before | 620 | 150 | 0 | 1,856 |
| After | 1 | 79 | 0 | 0 |

## What is left

- **The loads.** A writer that rewrites hot segments every second now has each loaded on all their servers: about 1,100 more loads a second here.
- **A late replica's report is a change to its segment,** so it refuses a later change whose `if_version` is older. The balancer's copy did that too, a moment later.
- **A new leader allows nothing** until the balancer's next status, about a second later.
- **That real run still refused 79 queries,** all for two servers, and within 3 s of the loss of the zone. We did not trace which segments they asked for.
