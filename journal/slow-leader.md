# Replacing a leader that is slow

**Problem.** Raft keeps any leader whose heartbeats arrive, however late. Model-run fault tests, at 300 queries and 60 changes a second, found what that cost:

| The leader | Longest change | Queries |
| --- | --- | --- |
| Is killed or paused | 0.9 s | None failed |
| Is starved of CPU | 1.8 to 9 s | Up to 321 held, for up to 2.2 s |
| Sends everything 0.8 s late | 11 s | 1,098 held |
| Sends everything 1.2 s late | 19 s | 3,048 and 6,474 refused, on all routers |
| Takes 0.3, 0.6 or 0.8 s over a sync | 2, 20 or 22 s | None failed |
| Takes 1 s or more, so raft replaces it | 1.4 s | None failed |

At 1.2 s, each proof was over 2 s old when it reached a router, so it gave no lease. But proofs kept coming, so the router was not cut off. Killing the whole store cost no query.

## Options

| Option | Outcome |
| --- | --- |
| Count such a router as cut off | Not built. A slow store still acknowledges changes, so that breaks promise 3. |
| A limit for each of link, disk and CPU | Not built. A limit cannot tell a sick leader from a busy machine, so the lead would go round when all are slow. Three rules of that kind already covered leaders that were unfit, silent or deaf. |
| The leader resigns | Not built. A starved member judges late, and an earlier release never would. |
| **Followers compare the leader with themselves** | Chosen. It replaced the three rules. |

Ten times a second, each member times a call to both ports of every other. The answer has that member's own timings, and the time of a sync on its disk.
A member's *delay* is how long it needs to reach a quorum's disks, and is endless if it cannot serve. A follower takes the lead once the leader's delay has been over 150 ms,
and over four times its own, for a second. Those three figures are judgements. No others were measured.

- **It does not ask the leader.** Raft's transfer needs the leader to find the heir caught up within one election timeout, which is shorter than such a leader's round trip.
  The follower gives its own raft the message that ends a transfer. The election is an ordinary one, so safety does not change.
- **Followers take turns,** 300 ms apart, since two candidates at once split the vote.
- **A member that is outpaced gets no pre-votes, and is the last choice in a handover.** Each has a test that fails without it: such a member won an election, and was handed the lead.
  The refusal ends a second after the judgement does, since that member may have the only log that can win.
- **The wait doubles** with each slow leader that is replaced, until one has been quick for 10 s. In simulation, where leading itself adds 0.4 s, that leaves at most seven elections in two minutes.
  So a second fault within those 10 s takes a second longer, and a third misses the target.
- **The disk is timed by a file of its own,** five times a second while changes commit. Timing the log's syncs was the first plan. But one slow sync and then a quiet store would read as a slow disk for good.

## Results

`lab bench --scale 0.05 --routers 6 --rate 1500 --changes 60 --server-flags "--work reference" --drill sick --seed N`. That is a twentieth of the reference fleet and its queries, with all of its changes.
Each fault lasts 12 s. **The host was busy:** other work kept the load average at 55 to 280, on 32 cores. The target is a new leader within 3 s of the fault's start, one election, and no query refused.

Each cell has the seconds until another member sequenced, and then the changes' p99 in seconds.

| Seed | Link, 1.2 s | Disk, 0.6 s | CPU, 2% | All disks, 0.6 s |
| --- | --- | --- | --- | --- |
| 3502, on 97b36fe6 | **Never**; 12.9; **8,730 refused** | **Never**; 8.5 | **7.1, and again at 9.4**; 8.0 | No election; 21.6; 55 refused |
| 3511 | **3.5**; 6.2; **104 refused** | 1.4; 1.3 | 1.4; 2.1 | No election; 12.3 |
| 3522 | 1.6; 1.6 | 1.4; 1.9 | 2.0; 3.4 | No election; 9.2 |
| 3533 | 1.4; 2.8 | 1.3; 1.3 | 1.5; 3.1 | No election; 9.5 |
| 3611 | 1.6; 2.2 | 1.3; 1.8 | 1.6; 2.1 | No election; 10.5 |
| 3622 | 1.6; 2.3 | 1.4; 1.5 | 1.3; 2.7 | No election; 12.8 |
| 3633 | 1.9; 2.8 | 1.4; 1.2 | 1.4; 2.0 | No election; 10.4 |

No other query was refused, no answer was wrong, and this build never had a second election. The last three seeds ran after the fix for starved followers, below.

The one miss began at a load average of 268, when the median query took 243 ms. The refusals that the report lists were 429s, and the first came before the router whose log was read had held any query.
The heir's own delay was 93 ms, so the likely cause of the late election is that the leader's took longer to pass four times that.

## Wrong guesses

- **The first link drill passed on the old build,** with a new leader after 0.9 s (seed 3501). A delay that starts at once leaves a gap in the heartbeats, which raft notices by itself. It now builds up over 1.2 s,
  and the times above include that. In the same run the old build took 10.3 s under the slow disk and 3.2 s when starved. With that first drill and 300 queries a second, the new one took 1.2, 1.9 and 1.3 s (seed 1).
- **The checker took three slow disks for an outage** in that run, and demanded stale answers of routers that were rightly fresh. Slow members now make no outage, so they also excuse nothing.
- **With all members starved alike, the lead still moved** in 8 of 200 simulated runs. Two members whose moments of running coincide find each other quick. A member whose own tick comes late
  now does not count itself better. It then moved in none of the 200.
- **Needless elections on a busy machine** were the main fear. In the store's 81 tests of imports, reverts and large changes, under the race detector at a load average over 100, the rule acted once, on a leader that the test had killed.

## What is missed

**When no member would lead better, routers still hold and refuse queries** once proofs take over 2 s. That takes slow links on most members, or one slow member that every quorum needs because another is dead.
The members then say that the store is slow, and the routers failed `/readyz`; they now [stay ready together](sick-routers.md). The store does not stop acknowledging. To let routers answer, it would have to promise that for a time to come, and bind
every later leader to it, which was not built. Stopping the members has that effect: routers are then cut off, and answer.

Members of 97b36fe6 time nobody, so they are no witnesses, and their disks count as quick. A slow leader of three is sure to be replaced only once both followers are upgraded. Until then the old
follower replaces a silent leader by its own rule. A leader of this build that cannot call out keeps the lead while all the others are old.

## What an independent test found

A model ran real members behind a relay that delayed each pair, port and direction apart, with three routers and one writer. Delays built up over 1.2 s.
The host's load average was 100 to 300, and the relay, a Python script, added up to 80 ms. So each figure is one rough run.

| Fault | Until another member sequenced |
| --- | --- |
| Five members, `lab bench --scale 0.01 --routers 3 --rate 300 --changes 30 --stores 5 --drill sick --seed 3701` | 1.2 to 1.5 s, with no violation |
| 1.2 s on the leader's peer port alone, its other port alone, all that it receives, or all that it sends | Five members: 1.6 to 2.7 s. Three, beside eight other such runs: 3.3 to 4.1 s |
| A slow follower, or all members slow | No election |
| Three members, the leader 240 ms from the other two | 2.1 s, once. Beside the eight other runs, no election |
| Five in three regions, where the leader needs 180 ms and the best 80 ms | No election. The members say for good that the store is slow |
| One of five dead, and the leader 1.2 s late, or 0.4 s | 1.9 s, or 6.3 s. With a slower relay, 5.2 s, or not within 10 s |
| One of three dead, and the leader 1.2 s late | No election. Routers fail `/readyz` and refuse, as above |
| An external etcd, and only the leader's link to it 250 ms late | **Never.** Now 3.0 s |
| An import of 1.5 million segments, with each member on one core | No election |

Nothing had timed the link to an external etcd. The read of the claim now takes the place of the disk's sync.

The script's first check took any answer without the last acknowledged change for a broken promise, and found some. Promise 3 allows 2 s. With that allowance, no later run had such an answer.

## On a quiet machine

`tidemark lab bench --scale 0.05 --rate 1500 --drill leader-link`, with each build's nodes in turn and a new seed for each run. A run has about 28,500 queries.

| | Seeds | Refused | A query's p99, ms | New leader after, s | Longest change, s |
| --- | --- | --- | --- | --- | --- |
| 97b36fe6 | 9329, 25264, 1460 | 3,024, 2,890, 6,096 | Over 1% missed | Never | 14.5, 14.9, 14.5 |
| 30000e61 | 19781, 13506, 12585 | 0, 0, 0 | 2.4, 1.8, 3.4 | 1.3, 1.5, 1.6 | 1.8, 3.3, 2.8 |

The other drills ran on 19ee6d1f alone, with seeds 23998, 22015 and 28827. None had a refusal or a violation.

| Drill | New leader after, s | Longest change, s | A query's p99, ms |
| --- | --- | --- | --- |
| `leader-disk` | 1.3, 1.4, 1.2 | 1.9, 1.3, 1.2 | 1.7, 1.6, 1.7 |
| `leader-cpu` | 1.3, 1.3, 1.3 | 2.9, 1.2, 2.1 | 1.6, 1.8, 1.7 |
| `all-disks` | No election | 11.6, 11.5, 11.5 | 2.4, 2.0, 16.4 |
