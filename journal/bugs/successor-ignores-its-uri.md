# A stream's successor ignored its new `uri`

**Found by** an independent, model-run tester.

**How it showed.** A commit kept a growing segment's name and `content`, and moved the offset in its `uri`. Complete answers then had 20 rows for 10.

**Cause.** Equal content was taken for the same data, so the segment kept its id, and its replicas read on from the old offset. The search for spare copies had the same rule.

**Fix.** In both places, a growing segment with another `uri` is other data.

**Tests.** `ops/testdata/growing_uri.txt`; `TestAGrowingCopyIsNoSpareForAnotherOffset`.

**Cost.** To respell a growing segment's `uri` loads it again.
