# One hot segment, traced

## Problem

With [early reports](early-reports.md), a step on one old segment still had queries refused in 6 of 12 real runs. The first copy was as early in the bad runs as in the good ones, so we had guessed at the machine.
`rise --trace` prints the segment's replicas, the reports and the queries of each 100 ms. In the three bad runs that we read, the first copy came alone, and no more came for a second.

That drill had 10% of other traffic. At the target's 45% it was far worse: a third of the runs refused for five seconds. The simulator showed none of this at the sizes that we ran.

## Four causes

| What happened | Now |
| --- | --- |
| A spot was found by counting samples. A calm server's report has as many as a strained one's, so two calm reports hid the spot from the first early one. The whole stretch of 96 was copied. That passed the plan's half of the budget, so no copy of the one segment fitted until the next second. | Samples count by their work. The spot is the neighbours that are furthest above the mean, if they have two thirds of the work and are 15 times as hot as the rest. |
| A partition that had given up any copy for room was taken for one with spikes, and its next rise waited for the median. A busy fleet swaps copies with no spike at all. | It is doubted only after a rise of its own that did not last. |
| A doubted partition waited even while its queries were refused. | A refusal ends the wait. |
| The second that closes after an early report may have nothing of the rise. The new copies then looked useless, and made room for others: one segment went from 18 replicas to 7 within 0.3 s. | A partition gives no room for 3 s after a sharp rise. |

Weighting the old quantiles would not have been enough: other traffic is about a tenth of that stretch's work, and they left out a sixteenth. That was worked out, and not run.

## On real processes

```sh
go run -C experiments ./rise --binary PROGRAM                              # 10% of other traffic
go run -C experiments ./rise --binary PROGRAM --busy 0.45 --request 40ms   # 45%, with the work slowed
```

The step is twice what the segment's three servers can do. The builds of a series ran side by side. **The machine was busy,** at a load average of 50 to 290 on 32 cores. No answer had a wrong count of rows.

| At 10% | Runs with a miss | Missed in those, of a step of 4,800 |
| --- | --- | --- |
| Before; the first change alone | 2; **0** of 12 | 248 and 508 |
| Before; all four | 5; **0** of 8 | 4 to 270 |

| At 45%, of 12,500 queries | Runs | Median missed | Most | First copy online, s | Runs with a miss after 2 s |
| --- | --- | --- | --- | --- | --- |
| Before | 12 | 556 | 1,681 | 0.44 to 6.9 | 10 |
| The first change | 12 | 69 | 1,655 | 0.42 to 5.5 | 6 |
| The first three | 12 | 63 | 310 | 0.38 to 0.89 | 4 |
| Before, in a second series | 8 | 1,169 | 1,648 | 0.75 to over 4 | 7 |
| All four | 16 | 47 | 525 | 0.43 to 1.18 | 4 |
| Before, in a third | 8 | 553 | 1,649 | 0.46 to 6.3 | 5 |
| **All four** | 8 | 61 | 127 | 0.40 to 0.72 | **0** |

The second and third changes were not run apart. Of the second series' four late runs, two missed 3 and 9 late, and were not read. The other two ran at the same moment, and their sender stalled for tenths of a second at a time. We put those down to the machine.

## What is left, and its roofline

A server refuses at a wait of 500 ms. At twice its capacity and 45% more, its queue gains 1.45 s in a second, so that is **0.34 s** after the step. At 10% it is 0.45 s, and with one of the three servers down 0.24 s.
A spell needs 20 requests, which take 200 ms of four workers at 40 ms each. A beat adds up to 50 ms, the balancer's round up to 100, and the load 40. That is **0.24 to 0.39 s**, before two commits.

So at 45% the first copy and the first refusal race, and about 60 queries lose. Reports on fewer requests could gain 0.1 s, but [shorter spells](early-reports.md#options) copied more and refused no fewer. A real engine's load takes longer than all the rest.

## Beside faults

A model that had not written the early reports ran these twice each: once with only the first change, and once with all four. They have `--request 40ms --duration 7s`, about 7,000 queries, and `--fault KIND --on NODES --at WHEN --for LENGTH`.

| Fault | Missed | After 2 s |
| --- | --- | --- |
| One of the segment's servers is killed 1 s before the step; 0.1 s after it | 39 and 64; 8 and 4 | 0 |
| It returns from a kill 0.5 s before the step, or is killed and returns under the heat | 0 | 0 |
| It is paused through the step, until the step, or from 0.1 s after it | 0 | 0 |
| Two are paused under the heat | 0 and 24, before the pause | 0 |
| Five other servers are killed or paused 0.2 s before the step, while they may still be given copies | 0 | 0 |
| The balancer is killed 0.1 s after the step; is paused until it | 137 and 40; 0 and 1 | 0 |
| The leader was killed 3 s before | 1 and 0 | 0 |
| The leader is killed 0.1 s after the step | 292 and 387 | 0 |
| The leader is paused then | 677 and 499 | **82** and 0 |
| No step, at 45%: a server is killed, or paused for 0.7 or 3 s | 0 | 0 |

No answer was wrong, and no node crashed. A copy is a change, so it waits for a new leader. With no step, a fault left 0 to 123 extra replicas of a budget of 180, and runs with none left 0 and 16.
A first try at 20 ms a request was given up, since the sender itself was starved at a load average of 286. Two of its runs missed 6 and 19 after 2 s, none of them of the hot segment.

## Simulated cost

`choice outage --routers 9`, on seeds that nothing was tuned on, one run each. The first change left `single`, `tip`, `step`, `steady`, `drift`, `backfill` and `spikes` as they were, with no miss and within 0.1% of the copies. With slow engines it copied 0.7% more.
With all four, a minute of `spikes,period=10s,share=0.9` copied 0.3% more, and a killed zone had the same p99 and copies.
