# Balancing through an outage

## Problem

With over a tenth of its servers down, the balancer did nothing, lest it copy a whole zone's data for a fault of the network. Every lost zone is over a tenth.
So data that turned hot then stayed on two servers, and queries were refused beside idle ones. With no fault, sudden heat also waited five seconds for its first copy.

Unless a table says otherwise, figures are from `choice outage`, one run each, with replica groups at 45% of the roofline. A zone is away for the middle third, so the rest are asked for 68% of theirs.

## What goes on in an outage

| Option | Why, or why not |
| --- | --- |
| Only add extra replicas | Nothing comes back, so moving heat fills the budget and then gets no copy. A drain stands still. |
| Only stop giving servers up for lost | With most servers down, a higher `replicas` would put every new replica on the few that are left. |
| **Plan as if the servers were up** | Kept. The others get only what they would have got anyway, and a step that needs an absent server waits. Optional moves wait too. |

**Removals needed a new rule.** The balancer had never left a segment fewer running replicas than its target. In an outage that would pin one extra replica on everything that was ever hot,
and in a small fleet one stretch can take the whole budget. Now a segment keeps its target, counting absent servers, and two running copies. With three replicas in three zones, that is what it would have if it had never been hot.
A second reading tried the old rule again, with twelve servers and heat on four partitions in turn. The third got no copy at all, since the first two had pinned 640 of 720, and no drain finished.
The rules for a last copy are untouched: one of the two must be confirmed, and the store judges the change as any other.
With two replicas the extra one stays. Its partition then stays warm, so that it counts against the budget. A balancer that restarts counts it only once it is read again.

## A sharp rise

One second is believed if it is half as much again as the heat, and higher by half of a server's workers. A spike looks the same, so the rule that a spike copies nothing is gone.

We first thought it enough that a rise takes only free room. It was not. In a test with steady heat and 30 spikes on three other partitions, the balancer added 5,824 replicas and removed 5,632, on a budget of 240. There were two causes:

- A spike fills its servers, so other data's copies there look useless, and were pushed out. Now no room is taken from a partition that shares a server with a rise.
- After each spike its own copies were pushed out, and the next made them again. Now a partition that has had to make room is not believed at once, until it has had no sharp rise for 3 minutes.

With both, the last 24 spikes copy nothing.

## What each change gained

*Drift* passes each table's traffic to the next in 20 s (`--scale 0.1`, 9,900 queries a second, an outage of 20 s). *Step* gives a cold partition a fifth of all queries, 4 s into
an outage of 12 s (`--scale 0.3`, 28,100 a second). The calm p99 is 13 ms. Refusals include those after the zone's return.

| | Drift: p99, ms | Worst second | Refused | Extra replicas | Step: refused |
| --- | --- | --- | --- | --- | --- |
| Before | 56.2 | 206 | 18 | 3.9% | 13,613 |
| Follow the load in an outage | 24.1 | 30 | 0 | 4.6% | 9,396 |
| That, and three times the budget | 24.8 | 31 | 0 | 7.2% | 7,937 |
| That, and believe a rise, on the usual budget | Not run | | | | 3,177 |
| **All three** | 24.8 | 31 | 0 | 7.1% | 3,318 |

The larger budget gains nothing that these runs can show. In so short an outage, loading is the limit: 40 servers that each load 25 replicas a second add 3% in 20 s.
It matters where one copy is a large part of the budget, as in `TestWhileAZoneIsAwayCopiesFollowTheHeatAndNothingIsRepaired`.

The step's column was measured before the winding down that is described below, which changes only what follows the return.

## On other fleets

These had other seeds and sizes, and nothing above was tuned on them. With a zone away they ran at `--scale 0.15 --seed 5`, with a calm p99 of 12 ms. With none they ran under `choice place --scale 0.2 --seed 9`, at 9,000 a second.

| | p99 before, ms | After | Refused before | After |
| --- | --- | --- | --- | --- |
| Drift, zone killed | 30.6 | 21.2 | 26 | 0 |
| A step, zone killed | Missed | 33.5 | 5,597 | 0 |
| A surge of 30%, zone paused | Missed | 20.5 | 3,797 | 0 |
| A step of 40%, no fault | 509 | 122 | 219 | 10 |
| The same on `spread` | 7.0 | 7.0 | 0 | 0 |
| Spikes of 40%, no fault | 332 | 102 | 385 | 152 |
| `newest` on `flat`; on `spread` | 4.9; 4.6 | 4.6; 4.8 | 0 | 0 |

The spikes had 14,500 replicas loaded in place of 1,000. With the balancer's own CPU time, 0.07 of a core, the drift had 21.7 ms. That was not run at full size, where it would matter.

## When the zone returns

The surge above comes again some 5 s after the return. That showed a fault in our first choice, which was to end the larger budget at once.

| The budget afterwards | Runs | Worst second, ms | Refused | Replicas loaded |
| --- | --- | --- | --- | --- |
| Back to 5% at once | 2 | 114 to 684 | 0 to 76 | 63,000 to 67,000 |
| That, trimmed to three quarters or a half of it | 5 | 158 to 493 | 0 to 116 | 64,000 to 73,000 |
| 15% for another minute | 2 | 19 | 0 | 91,000 |
| **That, at a high price, while the least useful copies go** | 4 | 19 | 0 | 67,000 to 69,000 |
| It never grew | 2 | 19 | 0 | 50,000 |

Removals take seconds, and an overfull budget allows no copy meanwhile. A budget that merely lasts is spent on the returned servers, since they are idle.
The last option was chosen on this scene, and no simulated run has yet reached the end of that minute.

## What lost

| Tried | Result |
| --- | --- |
| In an outage, three times the price of space, or a tenth of it | The same p99, within 0.1 ms. |
| Keep half of the servers free to load for overloaded data | The step refused 2,845. Not kept, on one run. |
| Copies of at most 64 segments, not 320 | 2,285; with the row above, 1,960. Not kept: on another fleet it took a step's p99 from 34 ms to 61. |

## Not solved

[Answering a rise](answering-a-rise.md) and [Correcting the model](correcting-the-model.md) take these further.

- **The p99 in an outage is 1.7 to 1.9 times calm under drift or a surge,** and the aim was 1.5. A whole fleet at 68% has 20 ms, or 1.5 times, with three replicas to choose from. With 12% extra replicas, loaded beforehand, it has 16.
- **A large step still refuses queries** until its copies have loaded. Of the 3,318, 1,897 were in the first two seconds, 963 in the third, and the rest fell off over six more.
  Only a placement that spreads a partition beforehand can end that.
