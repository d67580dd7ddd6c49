# With no quorum, a slow router refused queries until its backlog had crossed

**Found by** an independent, model-run test of [the lease](no-hold-after-one-way-cut.md), which caused it.

**How it showed.** A change of 7,000 segments was crossing a link of 30 kB/s when two of three members died. The router refused 99 of 136 queries, where it should have answered and gone stale.

**Cause.** Any part of the log counted as contact with a working store. With no quorum there is no proof and no survey, so nothing could renew the lease.

**Fix.** A member that has completed no quorum read for 1.5 s says that it is stranded, and names the last question. Contact is kept by member. If each member in contact is stranded,
the router answers for 2 s from that question: it cannot have reached a member of a working quorum for all of those 2 s. A proof ends that at once, and the deadline is still published ahead.
The spare session brings the word past the backlog. It goes to every member that is sending the log, since one that the router has left may be the only one alive.

An answer with no proof could not serve as that word. One read that takes 50 ms causes it, and it names no question, so it may be as old as the backlog.

**Tests.** `TestASlowFollowerAnswersBehindItsBacklogWhileTheQuorumIsLost` in `test/feed`, the scenario `stranded`, and `TestAMemberSaysThatItIsStrandedOnlyAfterLongWithoutAQuorum`.
The simulation checked that any view with a hold still ahead lacks no due change. That is untrue of a router that reaches only a stranded member, which is cut off. So that check reads
the lease's end, `View.LeaseEnd`. Its check of every connected follower's answer still reads the start of the hold.

**Cost.** One more field in a Head, and a spare session for each sender of a backlog, usually at most two. Members of earlier releases do not say that they are stranded.
