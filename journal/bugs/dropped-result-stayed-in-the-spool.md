# A dropped result kept its share of the spool

**Found by** an independent, model-run tester, by reading. 0.7 has it.

**How it showed.** It was not seen on a running server. If part of a strict partition was lost during a streamed query, the result was dropped, and its bytes counted against the spool until a restart.

**Cause.** That path did not discard the file.

**Fix.** It does.

**Tests.** `TestAResultThatIsDroppedForALostPartitionLeavesTheSpool`.

**Cost.** None.
