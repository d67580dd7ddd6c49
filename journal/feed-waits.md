# Waits of the feed that outlasted their faults

**Problem.** Eight known issues were waits or refusals in the feed and the choice of a leader. Each had a test that showed it. Four are mended, and four are left.

## The leader dies while a change crosses a slow link

A slow router answers while it has all that was acknowledged. Only the dead leader knew how much that was, so the next one counted all that was committed, and the router held its queries until the change had crossed.

| Option | Outcome |
| --- | --- |
| The router infers that writers were waiting for it | Not built. [Five faults](bugs/no-hold-after-one-way-cut.md) once made that untrue. |
| A key in etcd that bars acknowledgements above a version, written once a writer has waited a while | Not built. A leader that dies within that while leaves the same hold. Written with each change, it doubles etcd's writes. |
| **The leader gives a quorum notice, in memory, before it acknowledges** | Chosen. Any quorum's accounts then cover what it told writers. A member that restarts already counts the head. |

Each change already waits for a look at every member's routers, and the notice rides on that. A change that must also wait for a router costs one more round trip between members.
Leaders of the last release give no notices, so accounts are believed in this way only once the upgrade has finished.
A router is still held if most members restart, or the members change and the leader then dies.

### What a second tester found

The tester was a model, and had written none of this.

**A lone member on an external etcd acknowledged nothing,** [again](bugs/lone-member-on-external-etcd-acknowledges-nothing.md). Notices needed a majority of all members, and not `Peers.Quorum`. They now use that.
Such quorums need not meet, so surveys there do not rest on notices.

The cost was measured in simulated time, over 200 changes, with 20 ms between members. Each figure is the mean wait once a quorum and the routers have the change.

| Notices | A change that waits for no router, ms | One that has waited, ms |
| --- | --- | --- |
| None | 24.3 | 1.0 |
| On the next look | 23.6 | 30.9 |
| **On a look, or else by a call of their own** | 23.3 | 21.1 |

The last round trip cannot go. A notice that is given before the router has the change brings back the hold that notices are for.
To make the first column's look during the wait for a quorum would save another, but would miss a router that connects during that wait.

The hold after a change of members showed in a run with 30 random faults. A router at 1 MB a second held its queries for 10 s, for 5 MB that no writer had been told of. It has a test, and is open.

## The others that are mended

| Fault | Cause | Now |
| --- | --- | --- |
| Sessions keep breaking, and each brings a part of a change | Any bytes of the log counted as progress | A session counts only once it has brought the log for a second longer than any that broke. So writers give up after 30 s, as for any stuck router. |
| The disk hangs as a router reads its floor | Its port was open, and nobody served it | A stand-in answers probes and refuses queries. It gives no status, which a restore would take for that of an empty router. |
| Onlookers stall in a transfer | Their turn had no end | After 2 minutes the log is no longer kept for one, and it loses its slot if another wants that. |

The test of the first moved from the member to the follower. The old one gave the member a report that the follower no longer makes.

## Left

| Fault | Why |
| --- | --- |
| A proxy's buffer empties after every member has stopped | Within one long frame, a router cannot tell old bytes from new. To count as cut off while the log arrives would break promise 3 on a link that is only slow. |
| Over 4,096 versions within 200 ms of an election | That is 20,000 changes a second, where the store has been measured at about 6,000, and it ends in a refusal that names its cure. A print for every version would grow for ever. Holding deltas until their mark is read would put a quorum read in the way of changes, which today flow without one. |
| The third slow leader in a row | Nothing tells three sick members in turn from work that slows whoever leads, and there the lead must stop moving. A later start of the doubling would only move the row to the fourth. |
| Most members are slow | Routers could answer only if the store promised to acknowledge nothing for a time to come, and bound later leaders to that. It would turn slow changes into none. Routers now stay ready together. |
