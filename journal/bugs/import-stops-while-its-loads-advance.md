# An import stopped while its servers were loading steadily

**Found by** a tester's script, which once failed on a busy machine. It failed in nearly every run once eleven copies shared a core.

**How it showed.** After about 22 s, an import of 1,200 segments ended with "none of the servers confirmed". No data was changed.

**Cause.** Each part had four confirm timeouts, however many loads ended in them.

**Fix.** The refusal says how many replicas are `awaited`. The count of attempts starts again whenever that falls, for any part of the job.

**Test.** `TestAJobWaitsForAsLongAsItsLoadsAdvance`. With six copies of the script on one core, none passed before and all do now. With eleven, the import outlasts the script's two minutes.

**Cost.** A segment that cannot load is reported only once the others have stopped. A leader of 31564537 gives no count.
