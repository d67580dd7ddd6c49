# A partial answer lost every reply to a restart that could not help

**Found by** an independent, model-run tester.

**How it showed.** One of two servers was killed. The other replied at 6 s of 10, and the answer had no segment at all.

**Cause.** That the dead server had been marked down passed for a sign that its segment had moved. And a third of the timeout passed for enough, however long the first try took.

**Fix.** A restart [needs a replica to try](no-restart-off-a-dead-server.md). Under `allow_partial` it also needs one and a half times as long as the replies took.

**Test.** `TestAPartialAnswerIsNotGivenUpForARestartThatCannotDoBetter`.

**Cost.** A slow query may be partial where a quicker second try would have been complete.
