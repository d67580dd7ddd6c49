# A revert said nothing of a batch that lived on in a compaction

**Found by** an independent, model-run check of clients' records against the promises.

**How it showed.** A writer compacted half of a bad batch with good data. Reverting the batch dropped the other half, and reported nothing kept. The bad rows stayed in every answer.

**Cause.** A segment that the run had added, and that was gone, was taken to need nothing, even if a later writer had taken it away.

**Fix.** Such a segment is counted and named as kept, in staged reverts and dry runs too. The log cannot tell a plain drop from one whose rows were added elsewhere, so both count.

**Test.** `TestARevertNamesWhatLivesOnInALaterCompaction`. An older test expected a compacted output to go unnamed, and expects its name.

**Cost.** A segment that a writer had already dropped by hand is named too.
