# A member that had been paused stayed behind for minutes

**Found by** the lab's combined test, twice. All members were killed, and one was paused for 13 s as it started. Two minutes later it was still "catching up",
or "more than 4s behind the store", so `member add` was refused. A model then ran three such labs on eight cores, and one showed it for 77 s.

**How it showed.** The member's `not yet caught up` lines had a leader, and the same last index each time. The leader's record of it was `StateProbe match=0`.
No goroutine was stuck. One was always decoding an append, and its connection had received 371 MB for a database of 3.8 MB.

**Cause.** A leader that is unsure where a follower's log ends, because it is new or a send has failed, probes it. A probe carries up to 1 MB of entries, and raft sends
one for each answer to a heartbeat. Every quorum read makes a heartbeat, so thousands wait in the socket of a paused member. It wakes and answers them all before it has
acknowledged the first probe. etcd queues up to 4,096 copies, and every later entry waits behind them.

**Fix.** An append that begins where the last one to that follower began goes without its entries, until the follower has acknowledged that place (`consensus/repeat.go`).
An empty append is a probe too, so a lost one is still made up for. No timer is involved.

**Test.** `TestMemberThatAnswersManyHeartbeatsAtOnceIsNotSentItsBacklogForEach`. Without the fix, a member that lacks 256 kB is sent 90 to 131 MB.
On real processes with the race detector, we paused the leader for 13 s under reads and writes, three times with each build:

| Build | Read on waking | Caught up within |
| --- | --- | --- |
| Before | 342 MB, 1,300 MB and 0.7 MB | 3.4 s, 15.4 s and 1 s |
| After | 0.6 MB each time | 1 s, when we first looked |

**Tried.** [Some 10,000 rounds](../safe-return.md#a-member-that-stayed-catching-up) of kills and pauses missed it. It takes many quorum reads and a large backlog during the pause,
and a slow machine to make minutes of them. We also looked for a deadlock in etcd's locks, and found none.

**Not chosen.** Dropping a repeat for a fixed time would delay a member by that time whenever a probe is lost. Dropping answers to heartbeats would delay reads.

**Cost.** Entries that were lost on the way take one more round trip. The member sets one more unexported field of etcd. An older build that leads still sends the copies.
