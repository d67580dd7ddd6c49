# One flipped bit forked a member that stayed ready

**Found by** an independent, model-run tester of the operator's tools. A second showed that the fork spreads.

**How it showed.** With a bit of `consistent_index` or of the `head` key flipped, a member served an old placement as current for good. As leader it issued versions again,
and filled a wiped member with its own database, so that two of three lacked acknowledged changes.

**Cause.** Each member judges an append's condition by its own database. One that has missed an append skips all later ones, while raft counts them as applied. Nothing compared the databases.

**Fix.** [Members compare them](../comparing-databases.md), before they serve and twice a second.

**Tests.** `TestAMemberThatReturnsWithAForkedDatabaseAnswersNothingFromIt`, `TestALeaderThatForksAsItRunsIsOutvotedAndFilledAgain`, `TestTwoMembersThatDifferServeNothingAndRefillNobody`.

**Cost.** 24 more quorum reads a second among three members, and 80 among five. A start takes one more exchange. While the third of three is down, a fork stops the sound member's reads too.
