# An unloaded copy's progress counted for the empty one that followed it

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** Sixteen growing segments were moved away, and back just as their old copies were unloaded. Some moves back got 200, though the new copies were ten minutes behind. Complete answers then lacked those rows.

**Cause.** The sidecar kept an unloaded id among its progress until the next listing, and a listing from before the unload put it back. The holder reported that again, and the new copy was confirmed before the report that corrected it.

**Fix.** The sidecar drops the id's progress as the unload ends, and ignores it in earlier listings. For every kind of storage, the holder also sets what it has reported for an id to 0 before it confirms a new copy, and asks the storage again.

**Tests.** `TestAnUnloadedCopysProgressIsNotReported`, `TestANewCopyIsNotConfirmedWhileAnEarlierOnesProgressStands`.

**Cost.** One more report, if the id had any progress as its load ended.
