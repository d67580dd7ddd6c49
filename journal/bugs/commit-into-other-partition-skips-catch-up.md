# A successor with another partition number was not awaited

**Found by** an independent, model-run test of streams.

**How it showed.** One `replace` committed a growing segment with no partition, and gave its successor partition 0, on a server that had read nothing. It got 200, and the only copy of 200 rows was unloaded.

**Cause.** Segments that end were paired with those that begin by equal partition numbers. A successor with no match had nothing to catch up with.

**Fix.** They are paired by number only if the same partitions end and begin. Otherwise rows may go from any to any, and each successor answers for all. Changes and switches share this (`handover`).

**Test.** `TestASuccessorAwaitsEverySegmentWhoseRowsItMayTake`.

**Cost.** A change that commits one partition and starts another waits for the new one to catch up too. Send those apart.
