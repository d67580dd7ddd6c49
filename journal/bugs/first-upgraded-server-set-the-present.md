# The first server to be upgraded set the present alone

**Found by** an independent, model-run tester, by reading [the fix for a leader's wrong date](leaders-date-decided-how-far-streams-had-read.md). No release has it.

**How it showed.** With nine servers of 0.7, and one upgraded server whose date was an hour behind, the roster's present was an hour behind. All progress is cut to that, so a laggard would pass for caught up.

**Cause.** The median was of the servers that give a date, and those of 0.7 give none.

**Fix.** The leader's date counts for each of them, as it did in 0.7.

**Test.** `TestTheFirstServerToBeUpgradedDoesNotSetThePresentAlone`.

**Cost.** A leader's wrong date counts until most servers are upgraded. A fleet's only running server still decides alone, since nothing says whether it or the leader is right.
