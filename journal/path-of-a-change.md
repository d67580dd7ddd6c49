# The path of a small change

**Problem.** A change's median was 5.4 ms at 60 a second and 7.3 at 1,500 in 97b36fe6, and the second had since grown to 9.4. At 6,000 a second with 1,000 followers,
on six cores, the p99 was 1.2 to 2.9 s. The targets were half of the medians, and a fifth of that p99 and under 250 ms. No promise could be loosened.

`experiments/changes/run.sh OLD NEW` repeats the comparison. Every figure here is from a machine of 32 cores that other work kept at a load average
of 20 to 280, so a round trip between members took 0.6 ms, and not 0.08. Compare only runs that took turns.

## Where the time went

Timers around each step gave these medians, in ms, under `lab bench --scale 0.1 --routers 4 --rate 10000`. Medians do not add up exactly.

| Step | Needs | At 60 a second: before; after | At 1,500: before; after |
| --- | --- | --- | --- |
| The lab's timer, and the writer's own call | A round trip | 1.2; the same | About the same |
| Forwarding to the leader | Nothing | 0.7; **0** | 0.9; **0** |
| The load | A round trip and a sync | 1.2; 1.1 | 1.2 to 1.6; 1.4 |
| Queueing and building | | 0.5; 0.4 | 1.5 to 2.4; 2.0 to 2.3 |
| The append | A round trip and a sync | 1.8; 1.6 | 1.5 to 2.0; 1.7 |
| A quorum can serve it | A round trip | 0.5; 0.5 | 0.4; 0.3 |
| The look at each member's routers | A round trip, but not one of its own | 0.9; **0.4** | 2.5 to 3.0; **0.5** |
| Routers' reports, then a notice | Nothing, within the slack | 0; 0 | 1.1 to 2.7; **0** |

The roofline is four round trips and two syncs. With warm cores those take 0.08 and 0.21 ms, so 0.75 ms in all. Here each hop wakes several idle threads, and the same
steps take about 4.5 ms. None of the four can go: a replica is listed only once it is loaded, and [a quorum must serve a change](acknowledging.md#the-leader-dies-at-the-acknowledgement) before its writer is told.

## What changed

| Change | Why it was slow |
| --- | --- |
| The look leaves as the commit is known, beside raft's own news of it. It is repeated if its answer is over 2 ms old when a quorum serves the change. | It began only after that wait. A word could be a round trip and 2 ms old before, too. |
| A group shares one look, and a look that is asked for follows no sleep. | The first writer of a group set a look off. The rest were too late for it, and waited out the 2 ms between looks. |
| A member rests 2 µs for each version a second between batches, and not 8. | 12 ms of deltas at 1,500 a second no longer stayed within the 4 KiB that a router may lack. Writers then waited for the next batch, a report and a notice. Deltas have gained the ledger's facts since 97b36fe6, which is the likely cause of the regression; I did not bisect it. |
| The Go client moves to the leader that a reply names. | Two writers in three paid for a forward. |
| With over 32 changes in flight, a member forwards them in one call every 3 ms. | A call cost the two members more than the change did. |
| A batch is sorted by table once. | Each follower of some tables looked through all of it, under the feed's lock: 0.1 of a core on each member. |
| A member rests eight times as long as its batches take to go out, up to four times the usual. | Short of CPU, it spent that on batches while commits fell behind. |

One run each, adding one change at a time, at a load average of 83 to 185. Stalls of the machine spoilt the whole-run medians at 1,500, so the steps above are the evidence there.

| | 97b36fe6 | Before | The looks | And the client | And the batches |
| --- | --- | --- | --- | --- | --- |
| Median at 60 a second, ms | 7.7 | 7.8 | 8.3 | 6.2 | 5.6 |
| At 1,500 | 11.1 | 13.5 | 30 (stalls) | 25 (stalls) | 8.5 |

The looks' half millisecond is within that noise, and the last step changes nothing at 60 a second.

| p99 at 6,000 a second with 1,000 followers, on six cores | Without | With |
| --- | --- | --- |
| Looks, batches and sorting; one run each | 2.8 s | 3.4 and 4.3 s: **no gain** |
| Convoys; not in turns | 3.4 s | 0.9 and 2.8 s |
| Longer rests when short of CPU; in turns | 6.0, 14.3 and 2.8 s | 4.1, 8.8 and 1.0 s |

## Against 97b36fe6

Three runs each, in turns, on seeds that nothing was tuned on, at a load average of 100 to 280. **Both targets are missed in these runs.**

| Measure | 97b36fe6 | Now | Now, as a share |
| --- | --- | --- | --- |
| Median at 60 a second, ms | 10.6, 7.1, 9.8 | 6.2, 7.6, 7.7 | 58, 106, 79% |
| Median at 1,500 | 22.1, 11.7, 18.1 | 9.3, 13.9, 15.4 | 42, 119, 85% |
| p99 at 6,000 with 1,000 followers, on six cores, s | 3.9, 5.3, 7.0 | 1.1, 1.5, 2.5 | 27, 27, 36% |
| The members' CPU seconds there | 45, 45, 52 | 33, 33, 36 | 73, 73, 69% |
| That p99 on 16 cores, ms | 602, 421, 428 | 1,110, 402, 334 | 185, 95, 78% |

The machine's noise is larger than the medians' difference. The steps above suggest about 75% at 60 a second and 60% at 1,500, and what remains there is the four round trips.
The crowd's six cores stay full: 1.8 go to the followers, 1.6 to the leader and 0.8 to each other member. Over half of that is messages of the feed, at about 35 µs each in a follower, with no peak in its profile.
On 16 cores at a load average of 41, one run before the longer rests had a median of 36 ms and a p99 of 135.

## What it costs

- Between about 500 and 2,000 changes a second, more batches have under eight versions, and so are not compressed. Routers wake up to four times as often there. I did not measure either.
- A client that writes also sends its reads to the leader. One that cannot reach the leader tries it once for each election.
- A writer that hangs up on a change in a convoy costs a further call, which has the leader abandon it. At first there was none, since the outcome is unknown to that writer either way.
  But the manual says that it abandons its change. In a second model's test, 25 of 40 such changes were committed 4 s after their writers had gone.
- Fault tests forward few changes, now that their clients move to the leader. `TestAForwardedChangeIsMadeAtMostOnceAndNeverIfRefused` forwards 200 through each of three cuts.

## What failed, or was not built

- **Quicker looks alone gained nothing at 1,500 a second.** Their 2.5 ms had hidden the wait for the next batch, which then grew from 0.4 to 3.3 ms.
- **My first guess for the crowd was the batches' spacing.** Twice and three times the rest gave 5.0 and 3.9 s, against 3.4. Followers' questions and their answers are 30,000 messages a second
  whatever the spacing, and the cores stayed full until forwarding was cheaper.
- **A stored `due` version** would remove the look, but leaves to its lease a router that connected in the last 50 ms. The look now costs 0.4 ms.
- **A window of 512 KiB, or never waiting for routers,** gave a p99 of 0.3 to 0.6 s in prototypes. But a router on a slow link then refused 535 queries in one fault run, against none.
- **Counting only its own tables' bytes against a follower's slack** would let writers pass this crowd, which follows a table that does not change. It would do nothing for routers of every table, for which the crowd stands in.
- **Raft without etcd** could save at most etcd's 3 to 14% of the leader. One append takes 112,000 changes a second in groups of 150.
- **Two appends in flight** might save 0.7 ms at 1,500 a second (estimated). The second could overtake the first, and each costs every member a sync.

## Under faults

A second model ran `lab bench --scale 0.02 --routers 4 --rate 300 --changes 300 --faults 30 --duration 60s` at a load average of 60 to 200. Seeds 4181 and 9257 had no violation.
**Seed 7 had four unexcused partial answers**, all of one segment. Its server had been rewound, and lacked 3,439 replicas. It listed that one about 5.4 s after the fault, and the lab allows 5.
Two more runs of that seed had none, nor did two of the build before this work, in turns with them. So the cause of the slow reload is not known. No run had a wrong answer, a loss or a late change.

`TestAnElectionHoldsNoQueryOfASlowFollowerBehindItsBacklog` had failed on a busy host. In 64 cases under `-race` it failed six times, in three processes and within about ten seconds.
In each of those clusters the ordinary router, which has no backlog, held queries too, and in five etcd's reads timed out. So the host had stalled the members for 2 s, and the lease then requires a hold.
Stopping its processes at random for up to 2.5 s made it fail in the same way, so it now runs in simulated time, with the same checks. There it passed 300 runs of 300, and fails if the follower makes no surveys.

## On an idle machine

At c954b2b3, seeds 911 to 913, in turns, in milliseconds:

| | 97b36fe6 | Now |
| --- | --- | --- |
| Median at 60 a second | 6.4, 6.1, 6.0 | 4.3, 4.3, 5.1 |
| Its p99 | 10.7, 10.1, 9.9 | 8.0, **71.7**, 9.3 |
| Median at 1,500 | 7.7, 7.7, 7.8 | 4.7, 4.8, 5.7 |
| Its p99 | 18.4, 19.1, 19.4 | 12.9, 14.1, 18.2 |
| p99 at 6,000, with 1,000 followers | 1,008, 682, 2,096 | 408, 327, 462 |
| Longest wait beside 60 MiB | 4,754, 4,712, 5,242 | 851, 975, 915 |

No sampled view was held or late. We did not trace the one p99 of 72 ms.

Convoys are not in the product, since they are a second way to forward and to abandon a change. [The patch](../experiments/convoys.patch) has them. The figures above that were measured with them have not been taken again.
