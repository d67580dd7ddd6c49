# A copied stream was refused, with no way out

**Found by** an independent, model-run tester of [the fix for rotation](rotated-stream-is-read-as-the-old-one.md). No release had it.

**How it showed.** The streams' folder was copied while the cluster was stopped. One file had no rows yet. No server loaded it again, so its table's queries were refused.

**Cause.** Such a file is known only by its inode. Its copy looks just like a rotation that took unread rows away, so the refusal must stay.

**Fix.** Each refusal by a bookmark says when it is safe to delete that, and gives its path.

**Test.** `TestTheRefusalOfACopiedStreamWithNoRowsNamesTheWayOut`.

**Cost.** The move still needs that step on each server.
