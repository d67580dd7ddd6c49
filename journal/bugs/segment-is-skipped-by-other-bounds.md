# A query skipped a segment by bounds of another column

**Found by** an independent, model-run tester.

**How it showed.** After a revert of a change of `--time`, a count was 100 for 200. After a commit whose range was in another unit, it was 0 for 100. A segment that named `modulo/4`, in a table of `modulo/8`, was skipped by its own key.

**Cause.** Only a server that was asked for the segment compared its bounds' columns with the table's, and a skipped segment reaches no server. Nothing compared the schemes.

**Fix.** The store refuses any change after which a segment's bounds are of another time, unit, key or scheme than its table's. It judges the segments that a change puts, and all of them if the table's pruning changes.
A gateway could not do that, since routers hold no contents. A new setting for the store to compare would have left existing tables unguarded, so it reads the table's description, through package `bounds`, which has no engine.

**Tests.** `ops/testdata/bounds.txt`.

**Cost.** A change to a SQL table parses its description, and each content that it puts.

What 31564537 had committed needed [a second fix](old-segment-is-skipped-by-other-bounds.md).
