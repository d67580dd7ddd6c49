# A router that was held behind a backlog answered once it was cut off

**Found by** an independent, model-run test of routers.

**How it showed.** On a link of 500 bytes a second, a router received the log for 3 s after an acknowledgement, and held its queries. Cut off, it answered as stale without that change.

**Cause.** Only a proof or a survey made a debt, and those were queued behind the log.

**Fix.** A long frame that arrives 2 s after the last answered question binds the lease, until an answer names the debt. [The decision](../held-through-an-outage.md#a-third-tester) has the options.

**Test.** `TestAFollowerThatIsHeldWithNoProofOrSurveyDoesNotAnswerOnceCutOff`.

**Cost.** A router whose link has seconds of the log in a buffer as an outage begins is held for all of it.
