# A flood of explained queries took a router out

**Found by** an independent, model-run tester.

**How it showed.** 600 clients asked for plans of 11,000 segments. `/readyz` said "an event loop is stuck" for seconds at a time.

**Cause.** Hundreds of queries ended in one turn, and each wrote its plan on the loop.

**Fix.** A plan of over 1,000 segments is written beside the loop. And a loop that is writing answers does not count as stuck.

**Test.** `TestALoopThatWritesAnswersThroughALongTurnIsNotStuck`.

**Cost.** Such plans wait their turn with the table's large merges.
