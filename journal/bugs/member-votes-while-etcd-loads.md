# Among older peers, a member could vote while its etcd loaded

**Found by** the project's own reading of etcd, and [stated as a limit](../safe-return.md#a-member-that-stayed-catching-up).

**How it showed.** In a test that holds a member between loading etcd and putting its filter on, raft took in the leader's messages. A request for a vote would
have come the same way, to a member whose disk may be old.

**Cause.** etcd dials its peers as it loads. The guard was in the peers, which refuse a stream from a caller that gives no address. Peers of abcc96d and earlier do not.

**Fix.** The member guards itself. Each of etcd's stream readers logs a line before it first dials, and the logger is ours. A hook holds the reader there. Once the filter is
in place, the readers are paused, released and replaced.

**Not chosen.** Comparing raft's state after loading with the disk's, and starting again if it moved: a message in flight can land after the comparison.
Refusing to start among older peers would stop an upgrade. A fork of etcd would do, at the cost of keeping one.

**Test.** `TestMemberHearsNoOlderPeerBeforeItsMessagesAreScreened`. It also fails if an upgrade of etcd rewords that line.

**Cost.** None measured. etcd's few lines at level info are formatted and thrown away.
