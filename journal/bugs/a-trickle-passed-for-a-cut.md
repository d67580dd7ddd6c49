# A router on a trickling link answers without a due change

**Found by** a model-run tester of [the slack](../the-slowest-router.md#what-queries-saw), in simulated time.

**How it showed.** A link dropped to 1,000 bytes a second during a backlog. In 2 runs of 20, answers that were marked stale briefly lacked a change that was due. That is [no longer seen](#the-follower-hung-up-on-its-own-packet) in those runs, and [a part cannot be closed](#a-third-reading).

**Cause.** We traced one such run. Times are from the acknowledgement of version 219, which the follower lacks throughout.

| Seconds | The follower |
| --- | --- |
| 0.9 | Is told by a survey that 219 is acknowledged. |
| 1.1 | Gets its last answer, which is 43 ms too soon to make a debt of any version. |
| 1.3 | Gets its last whole frame of the log. |
| 1.5 | Holds queries, as its lease ends. |
| 1.8, 1.9 | Changes its source twice. |
| 2.7 | Takes no note of 1,400 bytes of a long frame, from the source that it left. |
| 2.8 | Counts as cut off, and **answers.** 28 ms later another survey makes a debt, and it holds again. |

That trace, and one at 200 bytes a second, led to three gaps. In each the follower could have known, and a script shows it answering without a due change.

| Gap | Fix |
| --- | --- |
| A frame counted as long only from its second packet. | The session says when its bytes stop within a frame. The first packet is contact, and can be [late](stretched-link-then-cut.md). |
| Only answers made a debt, and they queue behind the log. | The log makes one too, of a version that a survey named. |
| Late frames counted only if one session had had no gap of 1.5 s. Three sessions take turns on a slow link, so each had one. | The gaps of all sessions together count too, if no member's frames are timely. |

The log makes no debt of what only a proof named. That may be a large change whose writer still waits, and a lost quorum would then hold its router.

**Cost.** A backlog that is already past a cut looks the same. So an outage holds a router that knows that it lacks an acknowledged change, if the log goes on arriving for 1.2 s without it.
A sound router asks for no survey, and gets no bytes from a store that is down, so an outage holds it no more than before.

## The follower hung up on its own packet

We first took those gaps for the cause, and were wrong. At 1,000 bytes a second, with a drop each 16 ms, 3 runs of 24 lacked a due change before, and 4 of 28 with them closed. Two other batches after had 2 of 3 and 5 of 16, for 40 ms at most. One of those answers was not marked stale, which we did not trace.
We read three traces. In each the last frame came 0.95 s after the acknowledgement, and the next one 1.55 s later. Between them came a packet that had no effect, from a source that the follower had left.
By reading, it had hung up on that source, as it does before it tries a third. The simulated link still hands over such a packet and a real socket would not, so to count it would only have fooled the test.

A second reader, a model that wrote none of the above, logged each packet and each close, on a link that hands nothing to a closed session. In the four failing traces that it read, the follower hung up on its source 0.5 to 0.6 s into a silence. The link was busy with that source's packet, which came about 0.8 s later and was lost.

**Fix.** A silent source keeps its session for the usual 2 s, unless the next member has answered a question of the last second. That shows that the link is clear.
An outage brings no bytes on the session that is kept, so it holds no query for longer.

| Bytes a second, and time between drops | Runs that lacked a due change, before | After | Mean seconds held, before | After |
| --- | --- | --- | --- | --- |
| 1,000, 16 ms | 8 of 30 | 0 of 30 | 10.9 | 5.7 |
| 950, 16 ms | 5 of 12 | 0 of 12 | 11.9 | 6.0 |
| 1,000, 50 ms | 2 of 9 | 0 of 9 | 14.8 | 14.9 |
| 1,000, 1 ms | 0 of 9 | 0 of 9 | 11.1 | 10.5 |
| 1,500, 16 ms | 0 of 9 | 0 of 9 | 9.1 | **10.7** |
| 3,000, 16 ms | 0 of 9 | 0 of 9 | 3.4 | 2.9 |
| 10,000, 16 ms | 0 of 9 | 0 of 9 | 0 | 0 |

[The sweep](../../experiments/trickle-sweep.patch) runs the real follower and store in simulated time. Three more settings had none in 36 runs after. To keep every silent source for 2 s did as well, in 66 runs. But a follower would then stay with a dead source while a third member was sound.
`feedsim` has no bandwidth, so it shows only that nothing else got worse. In 4,000 schedules each, neither build broke a promise, and both held 36,630 samples.

**The answer that was not stale** came once in those 30 runs, at the very instant of the packet that ended the silence. A hold began then, so the view was not marked. But `View.Held` was zero in a hold's first instant, and the view was served. That needs a clock that stands still, as a simulated one does. The first instant now counts.

## What no router can tell

Take two runs that are alike until some moment. In one the store stops then. In the other it acknowledges a small change, and the link slows so that the next packet takes 3 s.
The router has the same inputs in both for those 3 s, so it does the same. It must answer in the first, so it answers in the second, where the change is due after 2 s.
A longer wait than 1.5 s only moves that limit, and would hold queries in every outage, since the lease ends at 2 s. Only writers that wait for every router could close it, and a router that is cut off would then stop them.

Bursts at 200 and 300 bytes a second show this in every run, for seconds. Each of six traces had over 1.5 s with no byte at all. At 200 the answers were at first not marked stale. Under TLS the router sees only whole records, which we did not simulate.

Answers with no proof are not contact, since a member with no quorum sends them too. Nor are surveys and requests for a report. They hold queries only once they are late.

## A second reading

**The argument is sound, for less than the code allows.** It needs a premise that it does not state: a router that is cut off answers at some point. The fourth promise implies that, and any such point leaves a slower link that passes for a cut.
That the point comes before 2 s follows from our own choice, that an outage holds no sound router's queries.

So it covers **a link that brings no byte at all, while the router has had no word of the change.** `TestALinkThatBringsNothingCannotBeToldFromAnOutage` holds what the router does then. Its age is true, it is stale from 10 s, and the first packet of the log holds its queries until it has the change.

It does not cover these. Each could be closed, but we found no simple way that holds no more queries in some outage.

| The router answers without a due change, though | Marked stale | Test |
| --- | --- | --- |
| A frame came within 1.5 s, but was neither a proof nor the log | Not always | It was a known bug until [the third reading](#a-third-reading). |
| A packet came for a session that it had closed, after 2 s of silence there | Not always | The same. A source that is arriving can be closed too, when a second sends the same backlog. |
| A survey had named the change, under 1.2 s before the silence | Yes | `TestAnOutageGivesNoFreshAnswerWithoutAChangeThatIsKnownToBeAcknowledged`. This is [by choice](../held-through-an-outage.md). |

The first two were made by script, and did not show in the sweep.

**The three earlier fixes** read as sound: each only adds contact, a debt or a backlog. With each taken out in turn, a script fails, but for the first packet's contact only the new one does.
No script fails without the test for lasting contact in `oweSurveyed`. And a session reports its bytes only each 200 ms, so a first packet that soon after another is not contact. The silence that passes for a cut can thus be 1.3 s. That is by reading.

**Tests.** Four scripts in `internal/feed/follower/trickle_test.go` fail without the fix, and two more hold the other side. `TestOnePacketOfALongFrameKeepsTheLeaseBinding` runs the real session against a simulated store.

## A third reading

A third model took up the first two rows above. For each input it looked for an outage that brings the same one, at the same time.
The premise is what [the rules](../../internal/store/tolerated.md#what-is-tolerated) promise: a router that has every change, on a sound link, answers through an outage.

### Frames that are neither proofs nor the log

The last proof comes at 0 s, one other frame at 0.9 s, and then nothing until 3 s. In one run a change is acknowledged just after 0 s, and the frame is delayed by a link that has slowed.
In the other the quorum is lost at 0 s, and a member sends that frame at 0.9 s and dies. The router must answer at 2.2 s in the second run, so it does in the first.

| Frame | How an outage brings it |
| --- | --- |
| An answer with no proof | A member sends one for each question while its reads hang. |
| Word that the member is stranded | Only a member with no quorum sends it. |
| A request for a report, a grant of a checkpoint, or word that the log is trimmed | Each comes from the member's own state, and needs no quorum. |
| A survey | It needs only that all members can reach each other, as in an election. One that names a change which the router lacks makes it stale. |

**The argument failed for one sequence, which was a bug.** With no quorum, a member is stranded within 1.5 s. So answers that go on for longer, with no proof and without that word, come only from a working store.
A new session gets just those while quorum reads are slow. With reads of 2.8 s, the real member's logic sent 15 of them before the first proof. If that member also lagged, no log came either. A router whose cut had healed then went on answering, on a sound link.

**Fix.** Such a member is contact, once it has answered a question that was asked 1.5 s after its first such answer came. Until then the inputs are those of a quorum that was lost just before that first answer.
`TestASlowQuorumHoldsQueriesBeforeItsFirstProof` fails without it. It holds a router only under a slow store, whose first proof would hold it a second later. We did not make the case on real processes.
`feedsim` counted the same before and after in 4,000 schedules, with 36,630 samples held. It has no reads that slow, so that shows only that its outages hold no more.

### Packets for a closed session

They never reach the process, so its inputs are those of a silent link, and the first argument applies. What is left is the choice to close.
Every router closes a silent session at some time, or its kernel does. Let a member pause for longer than that, and then send into the old session as the link slows. So no router is free of this case.

That does not show that 2 s is the best time. **A router that kept its sessions for longer would be right on some links where this one is not.** Three sessions that take turns can each be silent for 2 s under about 2 KB a second (computed). The sweep above saw no such answer from 950 bytes a second up.

### Options, weighed but not built

| Option | Against |
| --- | --- |
| Any frame is contact | Every loss of the quorum whose last member then falls silent would hold queries, for up to 1.5 s. A slower link gives the same wrong answer after that. |
| Keep silent sessions while no member is prompt | While one member trickles, a sound one whose cut has healed would wait for TCP's retries. The router would be held meanwhile. |
| Go on reading a closed session | It needs a second life for each socket, and a time at which that ends. |
| Mark every answer with no lease `stale` | It keeps no promise: the third asks for the change, marked or not. Each outage of 2 s would warn every SQL client, and refuse at once the named queries that now wait for a lease. `age_ms` is over 2,000 in all those answers, and `max_age_ms` refuses them. |

`TestWhatAnOutageAlsoBringsCannotBeToldFromOne` replaces the known bug's test. It runs both sides of each case, and holds the age to be true.
