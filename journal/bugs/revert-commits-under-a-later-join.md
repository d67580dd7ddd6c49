# A revert committed under a join that was made while it loaded

**Found by** an independent, model-run tester.

**How it showed.** Both got 200, and answers had 137 rows for 157. In turn, the revert is refused.

**Cause.** A revert rested only on the hybrid tables that existed when it was worked out.

**Fix.** Each change of a revert rests on `premise.Joined` for every table that it touches, so it is worked out again.

**Test.** `TestTwoWritesAtOnceEndAsTheyWouldInSomeOrder`.

**Cost.** One more try after a join.
