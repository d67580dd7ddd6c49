# A member followed a recovery with the members of its last start

**Found by** an independent, model-run tester.

**How it showed.** A member had run since before a `member add`. After a `recover` on another, both ran etcd and said "waiting for the other members to elect a leader" for good. With five members the store started, and that one never joined.

**Cause.** On entering an epoch a member went back to the flags with which its process began. etcd hashes the founders into the cluster's id, so it founded a cluster of its own.

**Fix.** A member takes its members from the one that it follows into the epoch, whose report now has their base URLs too. That also covers a member that was cut off, and follows once the recovered store runs.
It does so [only if it has reason to trust that list](a-recovered-members-old-flags-became-the-stores.md). A member whose list still differs from that of the seed's holder does not found, and names both lists.

**Test.** `TestAMemberFollowsARecoveryWithTheMembersOfNow`, `TestAFounderWithOtherMembersThanTheSeedsSaysSo`.

**Cost.** One field in a report. The flags must still be current at the member's next start.
