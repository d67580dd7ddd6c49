# A replace gave up a good copy for one that could not be queried

**Found by** an independent, model-run test of imports and other bulk changes.

**How it showed.** Without `force`, a `replace` onto a server that was declared down got 200, and queries were refused. So did its revert. And one change that replaced
`a` with `b`, and `b` with `c` on an external server, left no registered copy of the rows.

**Cause.** `replace` had its own version of the last-copy rule, which asked only whether the new segment was confirmed, and judged each op alone.

**Fix.** The rule is one function, `copies.Stake.Loss`, which compares the replicas given up with those that stand in and returns every loss. A `put`, a `replace`, a switch,
a drain and a retirement all call it. For a `replace` (`ops/successors.go`), the replicas given up are those of all that it drops, and of all that those succeeded earlier in the change.

**Test.** `ops/testdata/successors.txt`.

**Not chosen.** Judging the net effect on each table is shorter, but would refuse an unrelated `add` on an external server that shares the change.

**Cost.** A `replace` must also keep a usable replica in the required zone or tier. Under `require_zone=local`, that is every zone in which a dropped segment had one.
