# A member that could not serve kept the lead, and stopped every change

**Found by** independent, model-run tests of the store and of the operator's tools, in three forms:

- A member with one wrong byte in a log entry never got ready, but was elected. Every change got 503 beside two sound members.
- [A member that had missed an upgrade](old-member-that-returns-leads-and-stops-all-changes.md) did the same.
- [A leader was cut off on its member port](leader-cut-off-on-its-member-port-stops-the-store.md), while its peer port worked.

**Cause.** Leadership followed raft alone. Raft knows neither whether a member has loaded the log, nor whether changes can reach it.

**Fix.** A member that serves takes the lead from one that does not. [One rule on timings](../slow-leader.md) has since replaced those below. Each member already streams the version that it can serve, or 0.
A follower that has not heard the leader serving for 2 s, and itself serves and hears a quorum, asks raft to transfer the lead to it. With an external
etcd it writes its name into the claim. It must be the follower that acts, since an older build never resigns.

The leader's own 0 is enough. Its silence is not: two members with a broken link between them would take the lead from each other for ever. So a majority
must say that they miss it too. A leader that hears too few members to acknowledge anything streams 0 itself.

**Tests.** `TestAMemberThatCannotLoadItsLogDoesNotKeepTheLead` and `TestALeaderCutOffOnItsMemberPortGivesWayAndMarksNoServerDown`.

**Not taken.** Refusing votes to such a member, or turning it away. Its vote and its raft log are sound, and the quorum may need them.

**Cost.** A sound leader that reloads its log for over 2 s loses the lead, which is one more election. An unfit member can still be elected, and
changes then wait a second or so. Only members of this build take the lead, and silence needs a majority of them.
