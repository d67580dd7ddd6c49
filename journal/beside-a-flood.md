# Beside a flood, or a slow tenant

## The problem

A server gives a free worker to the flow that has had least, so a flood should cost others little. Yet their p99 was 2 to 3 times the calm one beside a flooded table,
and 3 to 11 times beside a slow tenant. The target is 1.5, with none of their queries refused.

We had put the tenant's cost down to its half of the workers. **That was wrong.** With two workers of four and no tenant, the p99 is 11.2 ms against 7.9, or 1.42 times. That is the roofline.
The rest was false news: the order was fair, but what servers said of it was not.

| What was false | What followed | Now |
| --- | --- | --- |
| A request was told of the whole queue, 300 ms, and then waited 1 | It was never hedged, so it sat out each pause | Other flows' long queues count only as far as they would go first |
| Every query took a reported wait for its own | Bystanders cut pieces four times as large, and sent them all to the least flooded replica | A wait of over 50 ms is expected only by a flow that has been told of one |
| A tenant was slow only once one of its requests had ended | For that long its queue was in the reported wait, and what had queued stayed there | It is slow once one has run long |
| A server reported the workers that the tenant held | Routers gave it four pieces for two workers | They are left out |

## Options

Others' p99 beside the trouble, over the calm one, in simulation on the seed that we tuned on. Each row adds to the last one that was kept. The fleet's layout changed between the first two tables, so compare within one.

| A flooded table: `reference`, `heavy-tail`, a smaller fleet | | | | Outcome |
| --- | --- | --- | --- | --- |
| As it was | 2.6 | 2.0 | 3.0 | |
| No larger pieces behind a queue, alone | 2.5 | 1.7 | 4.1 | |
| A fair estimate for every queue, alone | 2.5 | 1.5 | 2.9 | |
| Both, and bystanders ignore waits over 20 ms | 1.5 to 1.7 | 1.3 | 1.3 | Lost, see below |
| That, with twice the pieces at once | 1.5 to 1.7 | 1.3 to 1.4 | 1.3 to 1.4 | No gain |
| That, with three times the credit too | 1.3 to 1.5 | 1.3 to 1.4 | 1.2 to 1.5 | Within the noise |

The fourth row hurt a fleet that is merely busy. With a zone killed at half of capacity, the p99 went from 39 to 55 ms, and 11 queries were refused. Short queues must steer everybody, whoever would go first:
a request that moves makes room for the rest. So only long queues are discounted.

| A flood begins at; pieces grow | | | | The p99 with a zone killed, ms |
| --- | --- | --- | --- | --- |
| As it was | 1.9 to 2.5 | 2.6 to 3.8 | 2.8 to 3.1 | 29 to 31 |
| 100 ms; fourfold | 1.5 to 1.8 | 1.7 to 2.0 | 1.7 to 1.9 | 29 to 31 |
| 100 ms; not in a flood | 1.4 to 1.5 | 1.6 to 1.9 | 1.4 to 1.5 | 29 to 31 |
| **50 ms; twofold** | 1.1 to 1.5 | 1.4 | 1.4 to 1.5 | 29 to 30 |

| A slow tenant, six runs | Ratio | Outcome |
| --- | --- | --- |
| With the rules for floods alone | 2.6 to 4.7 | |
| It is slow once a request has run long | 1.5 to 2.2 | Kept |
| Its workers are not reported | 1.4 to 2.1 | Kept |
| Its queue does not raise the pace | 1.3 to 1.7 | Nothing would spread its own requests. The pace now rises twofold at most, not threefold, which on a second seed was as good. |
| That, and it is never hedged | 1.3 to 1.7 | Too little to need a rule |

## Results

On seeds 301 and 302, which we did not tune on. No query of the others was refused in any run.

| Scene | Before | After | The flood's own answers, before; after |
| --- | --- | --- | --- |
| `--scale 0.05 --routers 6 --rate 1500 --flood 12000` | 2.0 to 2.7 | 1.4 to **1.6** | 88%; 86% |
| The same with `--flood 10000 --work heavy-tail` | 2.2 to 2.6 | 1.4 to 1.5 | 95%; 91% |
| `--scale 0.02 --routers 3 --rate 1000 --flood 8000` | 2.6 to 3.1 | 1.3 to 1.5 | 85%; 86% |
| `--scale 0.02 --routers 3 --rate 600 --tenant 5` | 2.8 to 4.7 | 1.5 to **1.8** | 51%; 46% |
| `--scale 0.05 --routers 6 --rate 1500 --tenant 15` | 3.9 to 11.2 | 1.5 to **1.8** | 18%; 16% |

These are `choice simulate --warmup 2s`, with `--duration 9s` for a flood and `18s` for a tenant. Where one client floods a table that others read (`--flooder`, seed 303), the ratio fell from 2.0 to 2.6 to between 1.5 and **2.0**.

On real processes, `lab bench --scale 0.03 --routers 3 --rate 250 --changes 10 --server-flags "--work reference,request=2ms,segment=200us" --drill slow-tenant` ran at a load average near 200:

| Seed | Others' p99 alone; beside, before | After | The tenant's answers of 80, before; after |
| --- | --- | --- | --- |
| 31 | 37; 129 ms | 44; 68 | 15; 12 |
| 32 | 44; 117 | 45; 72 | 12; 13 |

**The tenant's target is missed,** at 1.5 to 1.8 beside a roofline of 1.42. What is left is wide queries on half the workers, and the first 100 ms of each slow request, in which it looks quick.
Only a smaller share would gain much more, and [that starved the tenant](slow-tenants.md#what-a-tester-found). At this size the drill's target for the tenant's own answers is missed too, before and after.

A table was flooded once on real processes, on that host, with `choice run --seed 55 --scale 0.02 --routers 3 --rate 200 --flood 1600 --work reference,request=2500us,segment=250us --warmup 3s --duration 24s`.
Others' p99 went from 49 to 88 ms with these rules taken out, and from 49 to 66 with them. None of theirs missed, and the flood had 86% of its answers either way.
