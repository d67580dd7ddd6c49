# A revert brought back an external server without its label

**Found by** an independent, model-run test of the last-copy rule.

**How it showed.** A segment that had been forced onto an external server was dropped, that server was retired, and both were reverted. The stopped server with the last real copy was then retired without `force`.

**Cause.** `entrusted:TABLE` counted only on the segment's own servers, so it had to follow every path that a segment can take. It also missed a segment that was put back on another external
server, and one that an earlier release had only vouched for and that moved on.

**Fix.** The label is a fact about the table, and counts on any server. When its carrier is retired, another takes it. Dropping a segment that external servers shared with registered ones,
or that was vouched for, sets it too, since a revert may bring that back on the external ones alone.

**Not chosen.** Having the revert copy labels would have mended one path of several. A table setting would go with a dropped table.

**Tests.** `retire_returned.txt` and `retire_vouched.txt`, in `internal/store/ops`.

**Cost.** The label is never removed. In such a table, any segment on external servers alone that are not vouched for [makes retiring a registered server need `force`](drop-of-a-shared-segment-blocks-every-retirement.md).
