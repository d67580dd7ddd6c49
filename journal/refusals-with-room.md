# Refusals in a fleet with room

The aim was that no query is refused while the fleet has room, with default settings, at 45% of its capacity. This entry sets each target beside what was reached, and each miss beside its roofline.
Figures are simulated, one run each, on seeds that nothing was tuned on. They are from `choice outage --routers 9 --scale 0.15 --seed 61 --warmup 2s --duration 24s`, whose calm p99 is 8.9 ms, unless a row says otherwise.

| Case | Target | Result |
| --- | --- | --- |
| A step, a tip or one hot segment, with 40 to 50% of the queries (`--duration 9s`) | None refused; each second within 2 times | Met |
| The same on 600 servers, where it passes what its holders can do | The same from 2 s on | Met. With [early reports](early-reports.md), few or none are refused before that. |
| One hot segment on real processes, at twice what its holders can do | The same | [Met for refusals](one-hot-segment.md) in 20 of 24 runs at 45%, on a busy machine. About 60 queries are refused in the first second, and at 10% none. |
| Heat on a writer's newest segments | The same | [Met at the full size](born-hot.md), but not always where changes take a second |
| Heat under `strict_groups` | The same | [Missed](#whole-partitions) |
| A zone is killed; falls silent | None refused; p99 within 1.5 times, and each second within 2.5 | None refused. [Missed](#a-lost-zones-p99) at 1.85; 2.0 times. The worst seconds are 2.2; 2.5 times. |
| Servers join; drain | The same | Met: 1.07; 1.18 times |
| Routers and servers restart in turn, on real processes | The same | The p99 is met, at 0.9 to 1.15 times. [Missed](#rolling-restarts) on one seed of two: 4 and 8 of about 21,500 queries were refused. |
| One table floods | Others within 1.5 times | None of theirs refused. [Missed](#a-flood) in half of the runs: 1.4 to 1.7, and 0.9 to 2.1 on real processes |
| Extra replicas | 5%; 15% while a zone is away | Met: 4.1%; 5.8% |
| 30,000; 150,000 a second | 10; 15 ms | [Met](pieces-near-capacity.md): 8.0; 14.4 |
| The highest rate within 25 ms | 180,000 | Met, at 22.3 ms |
| The balancer at 3,000 servers | Half a core, and a rise answered in 1 s | [0.43 of a core](born-hot.md#the-changes), without decoding or the feed. A rise waits for an [early report](early-reports.md), and then for a round of up to 0.5 s, or 0.9 s as a zone goes or returns. The second was missed without early reports, and was not measured again. |

## A lost zone's p99

| Routers | Copies | p99 during the loss, ms | Over 8.9 |
| --- | --- | --- | --- |
| The product, before [larger pieces](pieces-near-capacity.md) | Default | 17.1 | 1.92 |
| The product | Default | 16.5 | 1.85 |
| The product | Up to 50% extra, loaded in 1 ms | 15.2 | 1.71 |
| An oracle | Default | 13.6 | 1.53 |
| An oracle | Up to 50% extra, loaded in 1 ms | 12.2 | 1.37 |

So free and instant copies would gain 1.3 ms, and knowing every queue 2.9. Neither alone reaches the target. The two zones that are left are asked for 68% of their roofline, and the wait is that of their queues.
The first second of the loss is no worse than the fourth. At the full size, where the fleet is less busy, the ratio is 1.23 killed and 1.58 silent. The refusals that a lost zone had there were for [writers' segments](born-hot.md).

## Whole partitions

With `--set replicas=3,policy=strict_groups --band -1`, a step of a fifth of the queries went to a partition of 735 segments, which asked about twice what its servers could do.

| A load takes | Refused | Worst second, ms |
| --- | --- | --- |
| 40 ms | 3,301, nearly all in the first 6 s | Missed |
| 1 ms | 0 | 84 |

The balancer had begun copies on eight servers within 3 s. But a copy is of use only when it is whole, which takes 735 loads, or 29 s. That is the roofline, and only more `replicas` beforehand can help.
The calm p99 of about 50 ms is that of an idle fleet too, since such requests are never cut. Tracing this found that [a long partition was never copied at all](bugs/a-long-strict-partition-was-never-copied-whole.md).

## A flood

| `choice` | Seeds | Others' p99 over the calm one | The flood's own answers |
| --- | --- | --- | --- |
| `simulate --warmup 2s --duration 9s --scale 0.05 --routers 6 --rate 1500 --flood 12000` | 4501, 4502 | **1.71**, 1.47 | 92%, 94% |
| The same with `--scale 0.02 --routers 3 --rate 1000 --flood 8000` | 4501, 4502 | **1.54**, 1.41 | 85%, 88% |
| `run --scale 0.02 --routers 3 --rate 200 --flood 1600 --work reference,request=2500us,segment=250us --warmup 3s --duration 24s` | 4501 to 4503 | 0.86, **2.06**, **1.52** | 89%, 87%, 86% |

No query of the others missed. The real runs had a load average of 145 to 220 on 32 cores, and their calm p99 varied from 49 to 74 ms, so they say little about the ratio. In the worst, the sender itself ran eight times as late as in the others.
A flood keeps every worker busy, so another's request waits for one to end, which it seldom does when calm. [That wait](beside-a-flood.md) remains unless workers are kept idle or work is stopped. We did not measure its share of the ratio.

## Rolling restarts

`tidemark lab fleet local experiments/fleet/rolling.json FOLDER whole` has 36 stubs at 45% of their roofline, with the work slowed and the heat drifting. They restart two at a time, and members do not.
**The machine was busy,** at a load average of 80 to 250 on 32 cores. No answer was wrong.

| Seed | p99 when calm; as routers restart; as servers do, ms | Refused as routers restart; as servers do |
| --- | --- | --- |
| 4101, at 282 a second, with only the first of [four changes](one-hot-segment.md) | 218; 231; 245 | 0; 0 |
| 4102 | 245; 218; 238 | 0; **4** |
| 4102 again | 238; 260; 224 | 0; **8** |

Both times the refusals came in seconds 127 and 128, for full servers. The same traffic with no restart refused none, but had a p99 of 498 and 417 ms in those two seconds, and a server refuses at a wait of 500.
So we infer a burst of large queries, which met two servers fewer. Its queries were not traced. A copy cannot answer a burst that is over in a second, and only a longer `--max-wait` or more replicas would have held it.
