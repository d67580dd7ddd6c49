# A member returns with an empty or old disk

**Problem.** Raft assumes that a disk never forgets. Copy B's disk, stop C, write through A and B,
stop both, start B from the copy and start C: B and C elect a leader, and the write is gone.
`TestPlainEtcdLosesAnAcknowledgedWriteToAnOldDisk` does this to plain etcd 3.7.5, and sees its
revision go backwards. No mark on the disk can help, since the copy has the mark too. So every start
is suspect, and only the other members can clear it.

A member may have forgotten three things: entries that it acknowledged, a vote, and a term. The
argument below assumes that one member at a time has forgotten anything.

## With a quorum running: a barrier

The member keeps etcd stopped and asks the leader to commit an empty write.

- The barrier is then on a majority that excludes the member, and so is every entry before it. Any
  later majority meets that one, so no leader can lack those entries, however the member votes.
- That majority is at the barrier's term or later, so a forgotten term cannot help an earlier leader
  to commit or to read. A forgotten vote could only help a candidate that lacks the barrier, and that
  majority refuses it.

The member is now no more than a slow follower. One problem is left, of progress: the leader
remembers how far the member had acknowledged, never sends that again, and tells it to commit that
far, on which etcd panics.

The first design was to replace such a member by a learner under a new id. It was not built. It takes
three changes of membership, and a crash of the store between any two leaves logs that disagree about
who votes, which the comparison below would have to reason about. A new leader starts with no record
of its followers, so **leadership moves once instead**, and the member keeps its id. It moves unless
the member's last entry is of the current term and at or past the leader's record; comparing indexes
alone would accept an old log whose tail was later overwritten.

Moving leadership does not call back the heartbeats that the old leader has sent. So the admission
carries the leader's term, and **the member drops heartbeats of earlier terms**. Comparing with the
log's length would not do: an old log may be long enough, and end in entries that were overwritten.
An acknowledgement can be late too, and raise the leader's record after the check. A member that is
told to commit past its log's end therefore stops etcd and asks to be let in again.

## With no quorum: a comparison

A committed entry was on a majority, of which one may have forgotten. Three logs of three, or four of
five, therefore include one that has it, and by raft's own rule the most up-to-date of them does.

The first design was to start exactly a quorum with the best log in it. It failed on paper:

- With five members, the one outside the comparison may be running. It and the two worse logs of the
  chosen three are a quorum that lacks the entry.
- Members can see different sets of four, and choose different quorums. Agreeing on one is consensus
  again.

The rule that was built needs no agreement, because each member guards only against itself:

1. **A member whose log is not among the best hears only those that are**, until a quorum read shows
   that it has caught up. It can then help elect nobody whom its true log would have refused. If no
   leader comes [in time](held-members.md), it goes back to waiting. An empty member takes no part, and joins by barrier.
2. **The logs must all have been stopped at one instant.** Otherwise one member could report, run and
   commit before the next is asked. Each spell of waiting has a random name, and a member counts only
   if two surveys in a row show the same one. Whoever starts first publishes the comparison for those
   that were in it.
3. **Each member first writes a term 1,000 above the highest seen.** No leader or vote from before
   then counts. A jump of one would leave a fifth member, campaigning on a forgotten vote, in the
   same term as the new election.

A running member stops and joins the comparison when too many are waiting for a quorum to be running.

## Checks

- For 3, 4, 5 and 7 members, every choice of who holds an entry, who forgets it and who is compared:
  20,636 verdicts, and in none can a log without the entry be elected. This covers rule 1; rules 2 and
  3 rest on the argument, and rule 2 on a table test.
- Random stops, wipes and rewinds under compare-and-swap writes, in one process: 240 rounds over three
  seeds and both sizes, 39,915 writes, none lost or read stale
  (`go test ./internal/store/member -run Random -seed 2 -rounds 40`).
- The same while members are added and removed, with restarts in the middle of each change, and old disks from when the store had other members: 80 rounds over
  four seeds, 20,862 writes, none lost or read stale (`go test ./internal/store/consensus -run GrowsAndShrinks -seed 2 -rounds 20`). It found only that etcd closes a
  connection by a panic when a message is for a seat that the member once had, which was logged as a crash.
- The scenarios in `test/member`, on real processes.

## What went wrong on the way

- etcd's `CutPeer` and `MendPeer` looked right for rule 1. `MendPeer` starts a second pipeline for a
  member that joined late, which then never stops. Pausing peers directly worked, but applying a
  snapshot rebuilds the peers and lifts the pause. The rule now filters messages as they arrive.
- The random test hung in two of its first six runs, with `too many requests`. etcd does not count a
  snapshot as applied, so a refilled member of an idle store thought itself 5,000 entries behind and
  refused to write. It now proposes an empty entry. The first test for that passed without the fix,
  because a starting member's own announcement did the same job; the test now uses a cut.
- One run of the whole suite in two crashed in raft, with `error scanning unapplied entries`. A member that replays its
  log compacts it just before raft hears that it was applied, and the early campaign fell between the two. With
  campaigns every 50 µs it crashed within 4 s. A member now campaigns early only once all is applied, and the same
  test passes. Racing for that moment makes a poor test, so the permanent one plays etcd's part against the real raft:
  it takes the replay, compacts the log and holds back `Advance`. Without the guard it panics with the same words.
- The fault tests each wait for a share of the machine. To see whether that hid anything, they were run all at once. That passed at first, but a
  run of the whole suite under the race detector failed three ways, with stores taking 5 s to elect their first leader:
  - Raft panicked with `tocommit(11) is out of range [lastIndex(0)]`, so the bound had hidden a fault. A late heartbeat of the leader
    that made way gives the same panic on every run (`late_test.go`). That it was the cause is inferred: the log names no test, but the
    one store with TLS, which wipes a member, was failing handshakes just before.
  - `member replace` took a running member, which had missed the 1 s deadline for its report, for stopped. No deadline can tell
    the two apart, and none need: raft commits the removal and then the new seat, each on a quorum
    (`TestReplacingAMemberThatRunsOutOfReachLosesNothing`).
  - `member add` was rightly refused, but for a member that had missed that deadline, and not for the reason that the test expects.

  The last two come only from stores starving each other, so the bound is back, and late messages have tests that need no load.
  Two more passes of the package without the bound, under the race detector at a load average of 25 to 60, failed in those two ways and no other.
- A barrier that was a put would have kept members out of a store over its quota. It is a delete.

## A member that stayed catching up

Once, in the lab's combined run, all members were killed, and one was paused as it started again. Two minutes after
it resumed, it was still "catching up". The logs were lost. [The cause was found later](bugs/member-stays-catching-up.md). These runs, all
before the fixes below but the last, found no stall. Each round kills and starts three members, and pauses one early.

| Run | Rounds | What it lacked |
| --- | --- | --- |
| Three writers; paused for up to 8 s | 701 | A forced change of leader |
| Race detector, 20 stores on 6 cores; paused for 3 to 13.5 s | 792 | Writes: ours were invalid, so the logs were nearly always equal |
| Unequal logs, and the leader paused as well | 1,016 | Only a few rounds went back to waiting |
| In one process: etcd stopped and let in again at random early moments, under writes and a watch | 7,413 | A pause |

`go test ./test/member -run PausedAsTheStoreRestarts -pauses 100` is the part that was kept.

Reading etcd and raft found three faults. Each has a test that failed before its fix.

- **A member with no entries never gives up on its leader.** Raft clears its leader only by campaigning, and a member whose
  log does not yet list it as a voter cannot campaign. A wiped member that is killed after its first heartbeat has such a log, and
  enters a comparison with it. If it then hears the best member once, and another takes over, rule 1 drops all that the new leader sends.
  The 3 s limit never began, as the member seemed to have a leader. It says "catching up" for good, which is the symptom. But the
  lab's member had not been wiped, so this is probably not that failure. A member now forgets a leader whose heartbeats have stopped.
- **Rule 1 had a gap.** etcd dials its peers as it loads, and the filter went on just after. A message that came between the two reached raft
  unchecked, be it a request for a vote or a late heartbeat. etcd has no hook there. It does send its own address with each dial, so the member
  now withholds that until the filter is on, and its peers refuse a stream without it. A peer of an older build does not refuse.
- **A snapshot drops etcd's queue of compactions without a signal.** The member reported a backlog for good, and each later compaction
  of the store would wait 20 minutes for it. It now asks again.

Wrong guesses: that the filter drops a present leader's heartbeats (a leader's term is never below that of an admission in its epoch); that
`becomeReady` hides an error (it reports each one); and that asking etcd about compactions, from outside its apply loop, deadlocks with a watch. That
deadlock is in the source, but needs a request for a watch's progress, which the store never makes.

We did not add a timer that restarts any member that is slow to catch up. With one member of three dead, that restart would stop the
store until it returned.

"Catching up" also covered a hang while etcd loads or stops. Each now has its own words, and the combined run keeps its logs when it fails.

## Cost

With three members, one dead and one restarted stop the store until the dead one returns or an
operator runs `recover`. The survivor cannot know that the other two committed nothing without it.
Five members do not have this problem.

A restored store starts with a quorum, not with all three, since a recovery is often for want of a member. So a copy
of the restored folder from before its first start, together with a member that never joined, would found the epoch a
second time while the third is away. No disk in reach differs from a true first start. The member that has not joined
therefore counts as the one old disk that is tolerated.

From starting the processes to an acknowledged change, on an empty store, ten runs each, load average
about 60 (`go test ./test/member -run '^$' -bench Outage -benchtime 10x`):

| | Median | Worst |
| --- | --- | --- |
| One member restarted | 85 ms | 112 ms |
| One wiped | 186 ms | 263 ms |
| All three restarted | 318 ms | 322 ms |
| Two restarted, the third yielding once it had lost leadership | 2,170 ms | 2,261 ms |
| Two restarted, the third yielding as soon as it sees both waiting | 319 ms | 349 ms |

With 20 million segments, all three are ready after 9.6 s and a wiped one after 10.1 s, of which about
7 s is loading the checkpoint.

The member reads three unexported fields of etcd's server by reflection, for the raft node, its log and the
transport. The alternative was a fork. An upgrade that moves them fails every test of the package.
