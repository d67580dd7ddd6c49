# Answering a rise within a second

## Problem

The balancer believed a sharp rise after one second of reports, and the simulator said that it answered in one. On real processes it took two to three.
A server reports once a second, at a moment of its own. The store handed the report out only when its own second ended, and the balancer asked once a second. The simulator had all three at the same instant.

Heat on one old segment was worse. It lies in a stretch of hundreds, which was copied whole or not at all.

## The design

- **Strained reports come early.** The store shows the report of a server that is 90% busy, or refuses, before its second ends. The balancer asks in each round, and plans only for the partitions that have risen, from each server's last report.
  We left servers unchanged, and guessed that having them report early too would gain little. [That was wrong](early-reports.md).
- **A spot is cut out of its stretch** when nearly all the samples fall in half of the segments or fewer. It keeps its place while the other stretches move.

## On real processes

Eighteen stubs each answer 40 queries a second. One old segment of 1,200, on three of them, then gets 300 a second. Four runs each, in turn, on a busy machine:

| | First copy listed after, s | Refused in 8 s, of 2,400 | Of those, after 2 s |
| --- | --- | --- | --- |
| f8c79249 | 5.6 to 6.8 | 1,238 to 1,333 | 910 to 1,079 |
| One second is believed | 1.8 to 2.9 | 1,061 to 1,109 | 811 to 835 |
| **Early reports, and spots** | 0.6 to 1.2 | 18 to 181 | 0 |

The middle row goes on refusing while it loads the whole stretch. So early reports gain the first column, and spots the last.

## Simulated

`choice outage`, whose servers now report at moments of their own, at 45% of the roofline and one run each. On 600 servers without bands, a step refused 25,016 queries in 7 s, and 19,154 with early reports (`tidemark,glimpse=false` leaves them out).
With bands, on another fleet of 600, at 82,700 a second and a calm p99 of 9.4 ms:

| Heat | Refused in the first second | In the next | Later | p99 from 2 s on, ms |
| --- | --- | --- | --- | --- |
| `tip`, half of all queries | 6,799 | 0 | 0 | 7 |
| `single`, half of all queries | 17,619 | 2,442 | 0 | 7 |
| `step`, a fifth | 0 | 1 | 0 | 425 to 512, to the run's end at 4 s |

On 90 servers, `spikes`, `surge`, `newest`, `backfill` and `daily` refused none, and no second's p99 was over 1.25 times that of the run's first third. Drains and joins refused none, and were within 1.3 times.

## Loading side by side

That step stayed slow because a copy began at the newest segment, had up to 320, and a server loads 25 a second. We had [barred](following-load.md) copies of older stretches alone, since they leave a settled partition worse.
They are now allowed during a rise only, and no copy then has over 40 segments unless one stretch does. The table above is from before this.

| During a rise | 600 servers: refused; p99 of the third second, ms | 240 servers, half of all queries | 240 without bands, a quarter |
| --- | --- | --- | --- |
| As before | 1; 394 | 2,372; 165 | 4,555, and still refusing after 12 s |
| Only short copies | 2; 550 | | |
| Only any stretch | 2; 439 | | |
| Both | 1; 105 | 2,629; 15 | 2,734, none after 4 s |
| Both, but only stretches over 32 segments back | 513; 507 | 2,469; 221 | 1,111, none after 4 s |
| **Both, and each stretch keeps its own work** | 0; 8.8 | 2,602; 17 | 2,314, none after 4 s |

On 240 servers with bands every refusal was in the first two seconds. With both alone, a test's 16 hot segments got copies of only the older 8, since requests are credited to the oldest stretch that they read.
The last row then failed the test of repeated spikes: a rise did not restart the three minutes for which needless copies stay. Now it does.
Under the last row, `tip` on a fleet that had settled for only 10 s refused 24,658 in its first two seconds and none later. We have no run from before to set beside that.

## The balancer's own time

`choice outage --scale 2 --servers 3000 --tables 5000 --largest 400000 --load 0.1 --heat drift --own-time` has 4.4 million segments and about 100,000 queries a second.
These are seconds of its thread's CPU for each simulated one, from a cold start, on a machine with several times as many threads as cores. Decoding reports and following the feed are left out.

| | Over | Cores |
| --- | --- | --- |
| Before | 21 s | 2.17 |
| Takers and light servers are kept in order of price, and a search stops early | 21 s | 0.66 |
| [Levelling](bugs/levelling-held-the-balancer-up.md) tries a table's own servers first | 61 s | 0.48 |
| That, with bands | 31 s | 0.59 |
| With the [correction](correcting-the-model.md), one sweep for stretches that are little read, and no look at unchanged tables | 61 s | 0.52 |

About a third of what is left is the plan, a quarter the samples, and a fifth the snapshots. All are lookups that miss the cache.

## Not solved

- **Under `strict_groups` a copy is of use only when it is whole.** At 25 loads a second, 1,000 segments take 40 s, and no balancer can do better without copies made beforehand. On 90 servers a step refused none, but the p99 was 56 ms before it and 112 at worst. A larger fleet was not run.
- **A growing segment gets no copies,** so heat on it stays on its own servers.
- **Levelling still stops all else** for one or two seconds at 3,000 servers, each time that it chooses its 30,000 moves.
