# A leader cut off on its member port stopped changes, and marked healthy servers down

**Found by** an independent, model-run test of leads in the code. With all traffic to the leader's member port dropped, and its peer port working,
every change got 503. The leader also marked both servers down, so queries were refused.

**Cause.** Leadership followed raft alone. And a quorum read, which goes by the peer port, was taken as proof that the leader would hear a server.

**Fix.** [The followers take the lead](damaged-member-leads-and-stops-the-store.md). Meanwhile, servers' silence counts only while another member
has reached this one's port within the last second (`Peers.Unreached`). Members call each other twenty times a second.

**Test.** `TestALeaderCutOffOnItsMemberPortGivesWayAndMarksNoServerDown`, for each direction.

**Cost.** A leader that no other member has called for a second starts its count of servers' silence again. Members of abcc96d make no such regular calls,
so a leader among only those marks no server down. Of two members on an external etcd, one is no majority, so it does not take the lead from a silent one.
