# A query was refused though its segment had moved off the server that died

**Found by** an independent, model-run tester.

**How it showed.** The segment moved during a 4 s query, and its old server was killed or paused. The query was refused with 29 s left, or at its timeout.

**Cause.** A restart went by whether the server's state or address had changed, and not by where the segment was. It was never considered while a request was open.

**Fix.** The missing segments are planned on the newer version, without the servers that failed. The query begins again if that places more of them than its own version can.
This is also asked each second while it waits for none but servers that have been silent for a second.

**Test.** `TestAQueryBeginsAgainOnceItsSegmentHasMovedOffADeadServer`.

**Cost.** Two more plans for a query that lacks segments, if there is a newer version.
