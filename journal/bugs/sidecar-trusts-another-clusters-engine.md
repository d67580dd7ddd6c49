# The sidecar trusted another cluster's engine

Found by the project's own earlier runs, and reproduced by an independent, model-run test.

**How it showed.** Two clusters had one segment each. One's engine restarted on a copy of the other's disk, and a complete answer had the other cluster's rows.

**Cause.** An engine lists only ids, and every store counted them from 1.

**Fix.** A store begins its count at a random number between 2^40 and 2^40 + 2^52. One that an earlier release began jumps there at its next reservation. Another cluster's disk then
lacks every id of ours, so they are loaded afresh. Since such an id can stand for nothing else, the sidecar keeps its record when it sees a sign of another disk.

Drawing the number only at the first reservation would be one rule in place of two. But a store that is rewound to before that draws another, so the test of a rewound
store that repeats its ids would show nothing.

**What remains.** Segments that were added before the upgrade keep their small ids. A server that has only those is exposed as before, and so is one whose new disk has only ids that it knows.

**Tests.** `TestTwoStoresDoNotIssueTheSameIDs` in `internal/store/log/changelog`, and `TestAnotherDiskCastsDoubtOnlyOnIDsThatAnotherStoreCouldHave` in `internal/sidecar`.

**Cost.** An id that is not written as a distance from its neighbour takes 8 bytes, or 16 digits, as after any restore. Two stores that each issue a billion ids overlap once in two million pairs.

**Open.** `TestAnotherClustersDiskIsNotReadThoughItsEngineKeepsNoIdentity` shows what remains, and is expected to fail.

No sidecar can tell the two disks apart. Such an engine gives only its name, its ids and a fence that is new at each start, and the sidecar cannot read the results of queries. So a restart on its own disk and one on the other's give the same replies.
It can only distrust both. We tried that, by forgetting the records of small ids at each start. The other cluster's rows were no longer read, but a plain restart then held none of those copies, and needed their sources, which may be gone.
`TestARestartHoldsWhatBothTheCatalogAndTheEngineHave` and others failed, so it was undone.

What is left is to mark the disk beforehand, by loading each such segment again under an alias. That too needs the sources, so it cannot cover a copy that has outlived its own. Not built.
