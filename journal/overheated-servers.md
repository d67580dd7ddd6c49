# When a few servers overheat

## The problem

The target is under 0.01% of queries incomplete and a p99 of 15 ms, on every kind of `--heat`. We took that at the main job's 30,000 queries a second.
**Six kinds meet it in simulation. `step` and `spikes` do not, and no choice of replica could.** Nothing was changed for it.

## Figures

`choice place --rate 30000 --seed SEED --heat KIND --warmup 1s tidemark`, on the whole reference fleet. Seed 77 is the fleet that the balancer was tuned on, and ran before [the new rules for cutting](cutting-in-vain.md).
The others are new, and ran with those but not their last safeguards. Each cell is the p99 in ms, and then the queries missed, if any.

| Kind | `--settle`, `--duration` | 77 | 501 | 502 |
| --- | --- | --- | --- | --- |
| `steady` | 70, 8 s | | 11.7, as before those rules | 11.8 |
| `drift` | The same | 11.7 | 11.8 | 11.7 |
| `daily` | The same | 11.3 | 11.3 | 11.2 |
| `newest` | The same | 7.2 | 7.1 | 7.3 |
| `surge` | 63, 30 s: the rise and the peak | 11.4 | 11.3 | 11.6 |
| `backfill` | The same | 11.1 | 11.0 | 10.9 |
| `step` | 58, 20 s | **1.6% missed** | **1.3%** | **1.3%** |
| `spikes` | 60, 15 s: one period | **738; 0.8%** | **1.1%** | **1.1%** |

## What an ideal chooser could reach

Both kinds give a cold partition a fifth of all queries at once. With no queues simulated, its busiest replica is asked for 200 to 235% of its workers' time. Without the fifth that is allowed for pieces and hedges,
and at the servers' mean speed, that is about twice what its replicas can do. So each second adds a second of work to their queues, whoever chooses. A spike is 3.3% of all queries, and so decides the p99.

| | `step` | `spikes` |
| --- | --- | --- |
| Seed 501: missed by the router; by the oracle, which knows every queue and pause | 7,638; 6,340 | 4,839; 4,507 |
| Seed 77 at 15,000 a second, which is about the replicas' capacity | 142 ms; 74 missed | 14.0 ms |
| Seed 501 at 10,000 | 11.6 ms | 13.5 ms |

Only copies help, and [they cannot come in time](following-load.md#the-floor-of-a-sudden-step). To have them beforehand, every cold partition would need over twice its replicas, where the budget is 5%.
By the same arithmetic, a `--max-wait` of about 3 s would answer a spike late and refuse little. That was not tried.

## Real processes

`tidemark lab bench --scale 0.02 --routers 3 --rate 600 --drill heat-KIND --seed 53001` was run once for each kind, all eight at once. **All missed the p99, and all but `newest` the other target too.**
The host's load was about 700 on 32 cores, and the load itself was sent 0.6 to 4.3 s late at p99. So these show only that the drills run.

| | `steady` | `drift` | `daily` | `step` | `surge` | `spikes` | `newest` | `backfill` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Incomplete, of 49,000 (22,000 for `spikes`) | 190 | 129 | 107 | 65 | 25 | 54 | 2 | 533 |
| Answers that no fault explains, not traced | 205 | 137 | 108 | 71 | 27 | 56 | 2 | 6,498 |
| p99, s | 1.6 | 2.1 | 2.0 | 1.5 | 1.0 | 1.5 | 0.9 | A miss |

Seed 57001 was run in the same way, at a higher priority than the host's other work, whose load was about 250. Every answer was complete, and there was no violation. **The p99 was still missed.**
The load was sent 5 to 7 ms late at p99, and `steady` missed by as much as the others. So the cause is not the heat. It may be the host, or the small fleet.

| | `steady` | `drift` | `daily` | `step` | `surge` | `spikes` | `newest` | `backfill` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 28.5 | 26.8 | 26.6 | 25.4 | 25.5 | 32.9 | 21.2 | 27.2 |

`spikes` by itself, on seed 58001, had a p99 of 11.9 ms and 0 incomplete answers, with the load sent 1.4 ms late.
