# Comparing the members' databases

Raft keeps the members' logs alike, and assumes that alike logs make alike databases. [One flipped bit](bugs/flipped-bit-forks-a-member.md) ends that, and raft never notices.

| Option | Outcome |
| --- | --- |
| Stream the head's hash with each member's progress | By argument: it guards acknowledgements, but a member that skips appends looks merely behind. It also misses every other key. |
| etcd's own check for corruption | By argument: it hashes the whole database, and its alarm stops all members where one is at fault. |
| Refuse at the start a database that is ahead of its raft log | etcd 3.7 hands entries to the database before it has synced them, so a crash may leave a sound member so. The claim is checked against the commit index after a quorum read instead. |
| Compare revisions at equal raft indexes | Under load, members are seldom at the same index. |
| **Check that another's quorum read lies between two of one's own** | Chosen. It needs no index and no clock, and a skipped write to any key shows in the revision. |

A difference counts only if it shows twice in a row. A member gives up its data only when a quorum that is itself alike differs from it, since any others may be the damaged ones.
Until then neither of the two serves or sends its database. A dispute does not end when the other falls silent, or the damaged member could fill a third and outvote the sound one.
So if the third needs a whole database, only the operator can settle it.

## What remains

- Damage under a running member shows at the next comparison, up to half a second later.
- A member of 31564537 cannot be compared, and is served beside as before. During an upgrade, two upgraded members that differ wait for a third.
- A store of one member, or on an external etcd, has nothing to compare with.
- Damage to another key's value shows only once a condition rests on it. Entries and checkpoints have their own hashes.
