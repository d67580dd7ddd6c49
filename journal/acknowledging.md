# When a change is acknowledged

**Problem.** Every connected router must have a change within 2 s of its acknowledgement. The writer's
clock for that starts when the store chooses, so the store should not answer until the rest is sure to
be quick. There are two ways for it not to be.

## The leader dies at the acknowledgement

etcd returns once a quorum has the entry on disk. The followers learn that it is committed from the
leader's next message. If that never comes, they cannot serve it until after an election.

So each member streams to the others the version that it can serve from memory, and the reply waits for
a quorum. The trial: commit one change on the leader, stop that process with SIGSTOP as the reply
arrives, and poll a router. Forty times each, at a load average of 75 to 90 on 32 cores.

| Acknowledge | Median wait for the reply | Router has it after: median, worst |
| --- | --- | --- |
| When etcd commits (the loop in `Peers.WaitQuorum` removed) | 4 ms | 1 ms, 369 ms |
| **When a quorum can serve it** | 4 ms | 1 ms, 5 ms |

The guess was that the first row would wait out an election most times. It did once in forty: on
loopback the news of the commit nearly always leaves before the reply does. The rule stays, because it
costs less than this trial can see and turns that race into a guarantee.

The streams run all the time, between all pairs. They double as the test of contact: a forwarded change
is given up and sent again once the leader's stream has been silent for 2 s.

## A router is slow

Versions have one order, so a router that lacks a large change lacks every later one. Holding only the large change's
reply is therefore wrong: a small one acknowledged just after it is stuck behind it.

**What failed.** Up to abcc96d the log's bytes filled a bucket of 256 KiB that leaked 4 MiB a second, and only an overflow made
writers wait: large changes for 30 s at most, small ones [for 1.7 s](neighbours.md). The guess was that CPU is the only way to be slow,
and for a router on one core beside four busy loops it did cut the lag from 1.8 s to 4 ms. But both the leak and the bounds assume a speed.
`TestASlowFollowerHasEveryChangeWithinTwoSecondsOfItsAcknowledgement` narrows a follower's link. Its worst lag, in whole seconds, in one run:

| Case | Link | abcc96d | Now |
| --- | --- | --- | --- |
| Small changes behind one of 600 KB | 100 KB/s | 16 s | under 2 s |
| The same, following only a member that does not lead | 100 KB/s | 4 s | under 2 s |
| The same, sent again to a new leader | 100 KB/s | 10 s | under 2 s |
| Small changes while it fetches a checkpoint | 100 KB/s | 6 s | under 2 s |
| One change of 200 segments, which never filled the bucket | 10 KB/s | 12 s | under 2 s |
| 250 changes of one segment | 10 KB/s | 19 s | under 2 s |

| Option | Verdict |
| --- | --- |
| Measure each router's rate, and acknowledge 2 s before it should finish | Not built. A link that slows after the measurement breaks the promise. |
| Always wait until every router has the change | Not built. It is plainly right, but each change of a quiet store would cost a report from every router, and wait for the furthest. |
| **Wait until each has it, or lacks at most 4 KiB over a clear way** | A session's own questions take about 2 KB a second, so no link that holds one is too slow for that. |

*Clear* means that the router's source has answered a question of the last second, asked after it subscribed. Answers queue behind deltas, so
this sees a source that is sending again what another has delivered, which the router's version alone does not show.

- Each member asks each other, 20 times a second, for its furthest routers, leaving out those that the asker sees itself. A call for each
  acknowledgement would have let one paused member hold up every writer for 2 s.
- Writers do not wait for a router that refuses queries. So one that starts says that it is joining, and serves only on a proof from after that.
- Silence ends the wait, after 1.7 s. Only the router can end it otherwise, by saying that it no longer answers.

**The cost.** At 60 changes a second to 40 followers, the p99 of an acknowledgement was 19 ms, against 26 before. At 6,000 a second every
change waits for the next batch, so a writer with 500 in flight is limited by the batches' spacing, which I cut from 50 ms to 15.
`BenchmarkCrowd` with 40 followers, one run each at a load average of 50 to 60 on 32 cores, where no build kept up:

| Build | p99 of an acknowledgement, from when it was due | Worst lag |
| --- | --- | --- |
| abcc96d | 5.2 s; 0.5 s in an earlier run | 1.1 s; 0.6 s |
| Batches 50 ms apart | 7.0 s; 24 s in an earlier run, at a load average of 150 | 0.15 s; 0.29 s |
| **15 ms apart** | 2.3 s | 0.11 s |

**Not solved.** On one narrow link a follower asks each member in turn for the same large change, which took up to three times as long.

## At 6,000 changes a second

Once writers waited for every router, `BenchmarkCrowd` on 8 cores had a p99 of 0.3 s with one follower, 2.6 s with 40 and 44 s with 300, which did not fit. The target is 50 ms
with 1,000. The rule is unchanged. These were the causes:

| Cause | How I knew | Change |
| --- | --- | --- |
| Every report woke every waiting writer | By reading. It was my first guess, and **gained nothing visible alone**: 1.9 s before and 2.2 s after, with 40 followers | Writers wait in order of version |
| The tool kept 500 changes in flight, so it fell behind once a wait passed 83 ms | Arithmetic | 1,500. With 4,000 the next cause was worse |
| A storm of TLS handshakes. Go dials for each request that finds no idle connection, which slows the replies, so it dials more | They were 21% of the leader's profile, with appends of up to 0.5 s | `httpx.DialInTurn` |
| A batch cost four messages a follower, so batches were 67 ms apart at 1,000 followers | By reading | One request covers 500 ms of reports, which get no answer. Batches are 25 ms apart |
| A follower of some tables heard of the others' versions every 100 ms, and all writers waited for that | By reading | It hears with each batch while writers wait |
| The tool's followers share one small heap, and its collections stalled them all | The last two columns below | It collects an eighth as often |

**The first limit on dials failed.** It allowed eight at once, and let any go ahead after 0.5 s so that slow requests could not block others. A writer through a member that does not lead
fell that far behind, met the whole storm, and had a median wait of **10 s**. The tool counted 6 violations there, with no lag over 0.8 s; I did not find which. A limit of 1,200 dials a second, with no way
round it, gave 40 ms. Its price is that a flood of slow changes, forwarded under TLS, makes others queue for a connection: about 1.7 s at 2,000 a second (computed).

Three runs of 10 s each, under TLS, with everything on one quiet machine of 32 cores. The crowds are `lab follow --rate 5`, and the writer is `--followers 1 --rate 6000`.
Each cell is the p99 in ms, then in brackets without the first 3 s, in which the writer opens its connections. The first column already has 1,500 in flight.

| Followers | Before | With the product's changes | And the tool's collector |
| --- | --- | --- | --- |
| 40 | 821 to 938 (35 to 46) | 151 to 251 (34 to 43) | not run |
| 200, in four processes | 1,078 to 4,334 (1,086 to 4,362) | 402 to 3,373 in six runs (369 to 3,396) | **77 to 189 (53 to 103)** |
| 1,000 of a table that does not change, in eight | 948 to 2,208 (949 to 2,220) | **192 to 261 (122 to 137)** | not run |

The gains of the product's changes were not measured one by one, nor the old product with the new collector. With 50 of those 1,000 paused and 50 killed, the rest lagged by at most 162 ms in six runs, and writers waited up to 1.8 s.

**50 ms is missed** above 40 followers. A change waits for the next batch, and then for the slowest follower of all, so any follower's pause is in the p99. A larger slack would
hide those pauses, but assumes a speed of the link. Reporting to the source, which would pass on only its last follower, would take two thirds of the reports off the leader; it is not built.

## A cut heals, or a router is stuck

The store cannot tell that a cut has healed until the router opens a session. A change acknowledged in between does not wait for it, and is
behind its backlog. No rule for writers helps, since the cut may heal a moment before any acknowledgement. So the router holds its queries.

| Option | Verdict |
| --- | --- |
| Hold whenever the proof is 2 s old and a member offers more | Not built. One large change would stop every slow router, though its writer is still waiting. |
| Refuse at once, as after a restart | Not built. Every router would fail queries for the moment in which the store returns. |
| **Hold only after a break in contact, until there is a proof from after it** | A view under 2 s old is never held, so an election costs nothing. |

The price is that a router which needs a checkpoint after a long cut no longer answers stale while it fetches one. Without the hold,
`TestAFollowerThatIsBackFromACutAnswersOnNoVersionThatLacksADueChange` gets a complete answer on the old version.

**The hold was first only advice.** `View.Held` told a program to wait, but the view still had its snapshot and no error, `WaitVersion` returned it, and
a router's status called it ready for 2 s. A broker written for abcc96d therefore planned on it. The feed now withholds the snapshot itself.
`/readyz` names no version and keeps its 2 s, or every router would leave the load balancer as the store returns.

**An election looked like a cut.** An audit run had the router on the slow link refuse 6 queries with no fault of its own. Its record was lost, and two more runs
of its seed did not repeat that. But a log of that router's breaks in contact showed six in 110 s, of which four were gaps of 0.7 to 1.0 s in proofs
while members went on answering. A large change just after one held every query until it had crossed the link.

| Option | Verdict |
| --- | --- |
| A longer gap before it counts as a break | Unsafe. Writers stop waiting 0.5 s after a session closes. |
| Count any member's answer | Unsafe. A member that is cut off from the leader answers too. |
| A majority of the follower's own list of members | Unsafe if the list is short, as after the store has grown. |
| **A majority by the members' own count, and the leader needs a recent word from a majority** | The two majorities share a member, which reports the router. |

`TestAnElectionHoldsNoQueryOfASlowFollower` failed three times of three before this.

**A pause of every member looked like a cut.** In seed 711 of the combined run, all three were paused for 2 s. A router on a slow link then held its queries for 7 s
and refused 289, though its whole backlog was changes whose writers were still waiting for it. A proof names the *committed* head, and the hold needs only the *acknowledged* one.

| Option | Verdict |
| --- | --- |
| Members say for how long they have counted the router | Unsafe from a majority, and the source's word is stuck behind the backlog. See [the runs](features-together.md#new-seeds-and-what-is-left). |
| The leader says what it has acknowledged | Unsafe. A new leader does not know what the old one did, and the old one may still be answering writers. |
| Tell a majority before each acknowledgement | Not built. It would work with a member down, but costs every change a round trip, for a rare case. |
| **On request, any member asks all for the highest version that each has acknowledged** | It costs writers a lock. The answer comes over any session, so it passes the backlog. |

The answer, called a survey, says what a proof says: a view at that version has all that was acknowledged before the question. So the rule for the hold
is unchanged, and takes the later of the two. It does not count toward the age. These keep it true:

- A member decides and records an acknowledgement under a lock that its account takes too. Otherwise one paused between the two would leave it out.
- A member that starts, or sees the members change, counts the head of a new quorum read as acknowledged. That covers its earlier runs, and members that have left.
  All accounts must name the same members.
- A member gives its account only after fresh word of every member's routers. My first version took any word of the last 0.5 s. But a leader that
  woke from a short pause could then give its account, and acknowledge on words from before the router was back. That was found by reading.
- Only a follower whose position is in the member's log is answered, since the answer has no hash.

`TestAPauseOfEveryMemberHoldsNoQueryForAChangeWhoseWriterStillWaits` failed twice of twice before this. The simulation checks each answer for which a hold was put off,
and catches a survey that forgets. It models the survey's result only; the members' side has its own test.

Seeds 711 and 757, which had both failed so, then passed, once each on a quiet machine. In 711, 28 queries were refused in all, against 286, and 641 answers
were marked stale, against 151. A seed fixes the faults but not their timing, so one pass is weak evidence.

The hold is still longer than it need be while a member is down, and after one restarts during the backlog.
That makes 711 a close case: one member is paused again 0.7 s after the others wake, and a survey has to fit in between.

**What cannot be closed.** Until its first proof after a cut, a router cannot tell that it is connected, and it answers as one that is cut off. That takes up to
1 s for a lost SYN, 0.2 s for its turn to dial, and four round trips under TLS (computed). Past a round trip of 200 ms, that is over the 2 s. Only refusing
whenever the proof is 2 s old would cover any link, and then no router would answer while the store is down.
A follower that takes over half a second to apply one delta also counts that as a break, which costs only time.

**Giving up on a stuck router lost.** Commit 107b401 used the same hold to free writers: after a minute in contact with no new proof, a router
reported that it did not answer. No answer was wrong, but a connected router then lacked an acknowledged change for as long as it stayed slow, and
that is an exception to the promise, made by choice. So writers wait, and the store names the router for an operator to stop.
That warning first restarted its 5 s whenever any other router advanced. It now times one version.

The balancer held up writers like a router, though it answers nobody and guards each change with `if_version`. It now says so as it connects.

**The hold then became a lease.** All of the above let a router infer that writers were waiting for it, and five ordinary faults made that untrue.
[The lease](bugs/no-hold-after-one-way-cut.md) replaced the inference, the members' count and the fresh word before an account. It also let writers
[give up on a router that is stuck](bugs/stuck-router-holds-up-every-writer.md), though never on one that is only slow.

## A thousand followers on separate machines

At 35daee0, under TLS: 3 members of 8 cores, 40 machines of 4 cores with `lab follow --followers 25 --rate 5` each, and one with `--followers 1 --rate 6000 --for 35s`. One run each.

| | To acknowledge, ms: p50, p99, most | Lag on each machine: p99; most |
| --- | --- | --- |
| Calm | 2,045, 2,879, 3,078 | 22 to 96; 183 |
| 50 paused, and later 50 killed | Most: 7,365 | 25 to 51; 166 |

Neither had a violation. The waits are mostly the writer's own backlog. It keeps 1,500 changes in flight and finished about 5,600 a second, so each took about 270 ms at the store (inferred).
The last release, whose writers did not wait, had a p99 of 127 ms and more lag. A batch is acknowledged when the slowest of 1,000 followers has it, so the tail of every follower's
machine is now in every acknowledgement. The goal of 50 ms is below that tail on this network. We did not find how the 270 ms divides between it and the members' pacing, and built no relays.
That build also lacked 596d4f3, which has the lab's followers collect garbage less often, and which was most of a large gain on one machine.

## Saying no

A refusal is a claim too: that the change is wrong for the true head, and that nothing happened.

- A refusal is sent only after its group's compare-and-swap has succeeded, or a quorum read if the group
  wrote nothing. A cut-off leader answers 503, never a 400 from its old head.
- A member that forwards a change gives it a token, which works as an `id` does. It can then send it again
  to a new leader, and the writer sees no failure.
- The first version relayed any refusal of the second attempt. But a first attempt that got no answer may
  still be in a socket, and commit later on a head that suits it. After one of those, only success or
  "outcome unknown" is passed on. This was found by reading; the linearizability test had passed without it.
