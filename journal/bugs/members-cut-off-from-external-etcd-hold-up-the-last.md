# Members cut off from an external etcd held up the one that was not

**Found by** an independent, model-run test of the fixes to restores and members.

**How it showed.** One member was dead, and another could not reach etcd. The third was ready, committed each change, and acknowledged none until the second was killed.

**Cause.** A change waits for [a majority of the members that serve](lone-member-on-external-etcd-acknowledges-nothing.md). A member said that it served as long as it had a placement, though it could get no later version.

**Fix.** A member that cannot use its external etcd tells the others that it does not serve. A member of a98e576 says no such thing,
so the leader also stops counting any member that has been behind it for 2 s without advancing.

**Test.** `TestMembersCutOffFromAnExternalEtcdHoldUpNoChange`, in `test/member`, and `TestOldMembersCutOffFromAnExternalEtcdHoldUpNoChange`, in `test/upgrade`.

**Cost.** Changes wait about 4 s after such a cut: 1.5 s for the member to give etcd up, and 2 s for the leader to stop counting it.
On an external etcd a member that takes over 2 s to apply one version is not waited for either.
