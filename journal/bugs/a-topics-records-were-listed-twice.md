# A topic's records were listed twice

**Found by** an independent, model-run tester, in two forms. The third, a revert, was a stated limit.

**How it showed.** A topic's table was lost, by a drop or a restore, and the running `ingest` read the topic again from its start. The operator then put the old sealed segments back,
from an export or from the restore's `orphans`. Neither needed `force`, and the table had 250 rows for 150 records, for good.

**Cause.** The store guessed from `content` and `uri` whether a sealed segment and a growing one share rows. A replay has neither in common with the files that it repeats.

**Fix.** A sealed name now has the topic's id beside its offsets. The store refuses any version that brings a segment beside another with one of its offsets, in its table or the other half.
Changes, imports and reverts all pass that one check, and `force` does not waive it. A file of release 0.7 names no topic, so it needs `force` to come back beside any segment with its offsets.
A restore lists a topic's segments under `doubtful`.

**Test.** `TestNoVersionListsARecordOfATopicTwice`, `TestATopicsSegmentIsNeverAnOrphan`.

**Cost.** To import an old export, first stop `ingest` and drop what it has read again. A change that brings offsets which it does not also take reads its whole table. A seal does not.
