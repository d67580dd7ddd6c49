# Recover dropped a change that a router had

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A leader was cut off with 190 changes in flight. The others acknowledged version 6, and were then lost. `recover` on the old
leader, with the router given, kept its own version 195 and said nothing of the router's 6.

**Cause.** A recovery reads entries that are not known to be committed, since they may have been acknowledged. Here they were of an abandoned history.
Routers were compared by number alone, so one at a lower version passed for an ancestor.

**Fix.** The replay keeps each version's hash, and the recovery reads each router's checkpoint. A router whose position is off that chain is rolled forward from.
One from before the disk's checkpoint is named as not compared.

Always taking such a router would be wrong after two old disks at once, where the disk's own branch was acknowledged too. So the recovery then reads
the disk again, only as far as raft's commit index. If that reaches the router's version, or another router does on the disk's branch, both
histories were committed. It refuses, and says how to keep either.

**Test.** `TestRecoverTellsARouterOfAnotherHistoryFromOneThatIsBehind`, in `internal/store/consensus`. It makes the tail by putting back an older database and commit
index, so it needs no lucky cut.

**Since then** it [refuses in both cases](recover-takes-a-fork-after-a-crash.md#when-no-router-saw-it), since the commit index does not tell them apart.

**What is left.** A router past the disk's last version has no hash to compare, and needs [other evidence](recover-takes-a-longer-fork-unasked.md).

**Cost.** A recovery fetches each given router's checkpoint, until one is past the disk. A second copy of the disk, only when a router is off the chain.
