# Correcting the balancer's model

## Problem

The balancer predicts each server's work by pouring the heat over the replicas until they are level ([Following the load](following-load.md)). Nothing checked that prediction.
In one simulated loss of a zone the worst second's p99 was 186 ms, so we printed both. Before the loss, the model had every server between 36% and 51% busy. They reported from 8% to 77%.
After it, eight of 40 stood at 99% for seconds, where the model said 75% and saw little to gain.

We know of two things that the model leaves out, and did not separate them: some servers are slower, and routers prefer one request on a whole copy to several on parts.

## The rule

Each second, a server's report is compared with what the last plan predicted. Three times the difference, smoothed, is added to its work. The model then moves work off it, which is why a gain of one is too little.

Our first version compared the reports as they were. `TestSpikesThatKeepComingAreNotCopiedOverAndOver` failed: a spike passed for an error, other data's copies on its servers looked useless, and 1,536 were made again.
Now a report counts only as shares of each partition's believed heat.

## What it gains

`choice outage --scale 0.1 --routers 9 --fault kill`, with bands, at 45% of the roofline. These are the p99 and the worst second's during the loss, in ms, one run each. The calm p99 is 10 to 11.

| | Seed 5 | Seed 11 | Seed 11, a later loss | Seed 23 |
| --- | --- | --- | --- | --- |
| No correction | 27.9; 34 | 22.6; 27 | 36.0; 140, and 2 refused | 28.3; 37 |
| Only the choice of a taker uses the reports | 26.4; 33 | 22.2; 24 | | |
| Raw reports, gain 1 | 23.7; 28 | 20.6; 23 | | |
| Raw reports, gain 3 | 22.2; 27 | 20.7; 23 | 28.8; 132 | 25.5; 33 |
| Raw reports, gain 8 and slower | | | | 28.0; 37 |
| **As shares, gain 3** | 23.3; 27 | 22.0; 25 | 28.0; 81 | |

It takes 0.2 to 0.4 points more of the 5% budget when calm.

On a fleet that nothing was tuned on (`--scale 0.15 --seed 41`), the calm p99 was 9.3 ms. With a zone killed it was 15.9, and with one silent 17.0. The worst seconds had 18.2 and 19.2, none was refused, and extra replicas went from 4.3% to 6.0%.

## On real processes

`lab bench --scale 0.1 --routers 3 --rate 460 --changes 3 --warmup 40s --drill outage-killed`, and `outage-silent`, with `--server-flags "--work=reference,request=10ms,segment=1ms --max-wait=10s"`. The work and the servers' patience are slowed twentyfold, and the balancer is not.
The machine had six times as many threads as cores, and a second's p99 rests on five queries.

| Zone | Seed | Refused | Calm p99, ms | During the loss | Worst second | Worst after the return |
| --- | --- | --- | --- | --- | --- | --- |
| Killed, before bands and the correction | 5 | 0 | 218 | 1.7 times | 2.5 times | 2.5 times |
| Killed | 31 | 0 | 253 | 2.6 times | 6.5 times | 2.1 times |
| Silent | 31 | 0 | 236 | 2.4 times | 5.8 times | 1.7 times |

No answer was wrong. In each run four to six queries failed, none of them at a router of the other zones during or after the loss. Both runs of seed 31 have the same queries, and their worst seconds are the same two, 3 and 4 s into the loss. We did not trace those.

## The floor

Hedges and pieces add a fifth to the least work, so at 45% of the roofline the two zones that are left are some 80% busy. Seed 5 again, with another loss than above, and before the correction:

| Copies | Routers | Calm p99, ms | During the loss | Worst second |
| --- | --- | --- | --- | --- |
| Default | The product | 9.8 | 26.8 | 32 |
| Loaded in 1 ms | The product | 9.9 | 21.6 | 28 |
| 50% extra, loaded in 1 ms | The product | 9.9 | 18.6 | 28 |
| The same | An oracle | 8.0 | 15.4 | 23 |

The last three rows also have a reliance of 1.5. The aim was 1.5 times the calm p99, or 14.7 ms. No placement that we tried reaches it, even under routers that know every queue.
The larger budget is not the limit either: 40 servers load 1,000 replicas a second, so a loss of 15 s uses 7% of the 15.

## What lost

| Tried | Result |
| --- | --- |
| Spread a partition's copies evenly over the zones | Worse in four pairs of runs, and better in two. |
| A reliance of 1.5, not 0.5 | 10 to 15% off the p99 of a loss. But an idle fleet then holds 3% more replicas in place of 0.04%, and a busy one churns. |
| That, only while a zone is away | No gain: 21.4 against 20.6 ms, and 41.7 against 39.8. |
| A tenth of the price; copies of at most 64 segments | 26.1 and 26.4 ms, against 26.8 to 28.0. |
