# A lone member on an external etcd acknowledged nothing

**Found by** an independent, model-run test of the store. The manual says that on an external etcd any one member can serve alone. With two of
three stopped, each change committed, hung, and got 503.

**Cause.** A change was acknowledged only once a majority of `--members` could serve it, and had named their routers. With the embedded etcd, a member
without that majority stops leading. With an external one, nothing ended the wait.

**Fix.** Both waits use one number, `Peers.Quorum`. With an external etcd it is a majority of the members that have been heard serving in the last 2 s.
The log is safe in etcd, and a member that the leader cannot hear still follows it there, and proves its routers fresh from it.

**Test.** `TestALoneMemberOnAnExternalEtcdAcknowledgesChanges`.

**Cost.** Changes wait up to 2 s after the member that makes the difference goes. Writers do not wait for a slow router whose only members are ones that
the leader cannot hear. That was so for a minority of the members, and on an external etcd is so for any number, so that router's lease is what keeps its answers in time.
A router of a98e576 has no lease, so with the members split it can be late until it is upgraded.
