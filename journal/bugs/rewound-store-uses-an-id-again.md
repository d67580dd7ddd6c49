# A rewound store gave a forgotten id to a new segment

**Found by** an independent, model-run test of sidecars.

**How it showed.** Most members returned with old disks, and the store ran on. It gave a new segment an id that it had used before. Once an engine's disk went back too, complete answers had the old segment's rows under the new one's name.

**Cause.** The count of ids is in etcd, and nothing there shows that it has gone back.

**Fix.** Only the process that left the count goes on from it. Any other first skips [a random gap](../id-gaps.md). A server also remembers the term that gave it an order, so it keeps a copy whose term the store has forgotten.

**Tests.** `TestAnOlderEngineDiskIsNotReadAsASegmentThatARewoundStoreAdded`, `TestACountThatGoesBackRepeatsNoID`, `TestACopyIsKeptIfTheStoreForgetsTheTermThatOrderedIt`.

**Cost.** Up to a fifth more memory for each segment, after many elections. The decision has the figures.
