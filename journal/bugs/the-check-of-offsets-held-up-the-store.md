# The check of offsets held up the store, and missed a join

**Found by** an independent, model-run tester.

**How it showed.** On a table of 400,000 files of a topic, each handover and each new partition took 6 to 7 s on a busy machine, and every writer waited. Also, a history of old files could be joined to a live half that read the same offsets again.

**Cause.** Only a seal within one table was spared the full check. That read every segment whole, parsed its name with a regular expression and `Sscanf`, and sorted them all. A join brings no segment, so it was not checked.

**Fix.** What one half gains from the other needs no look at the rest. Any other change reads only names, and sorts only the segments near its own offsets. At a join, the whole history counts as new.

**Test.** `TestTheCheckOfOffsetsReadsOnlyNamesAndNoneInAHandover`, `TestHalvesShareNoOffset`.

**Cost.** A change that brings new offsets still reads each name: 0.6 to 1.1 s for those 400,000 on that machine. A handover takes about 10 ms there.
