# The sidecar confirmed a copy whose every load had failed

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** An engine lost a file, and could store no other. Each reload put the segment in its memory, and so in its listing, and then got status 500. The replica came online all the same, and the other server deleted the only stored copy.
A reload that took 60 s to store was confirmed after 6.

**Cause.** To save a sync, a reload left the mark `absent`. Any such id that was listed again was taken for the old copy come back.

**Fix.** A reload first writes the mark `reordered`, which only a load that succeeds takes off. If the id is listed while its reload hangs, the sidecar hangs up and sends one more load, which an engine must accept for an id that it has.
It never cuts that one short. 0.7 reads the new mark as `ordered`.

**Tests.** `TestACopyThatAFailedReloadHasListedIsNotConfirmed`, and `TestAReloadIsOnDiskBeforeItIsSentAndItsRecordAfterwards` in place of a test that a reload writes nothing. The test engine now keeps the duty to accept such a load while its source is gone.

**Cost.** A reload waits for two shared syncs, as a first load does. An engine that fetches an id again although it has it needs the source for a copy that returns.
