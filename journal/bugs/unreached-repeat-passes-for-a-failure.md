# A repeat that reached no member passed for a change that had failed

**Found by** an independent, model-run tester.

**How it showed.** A committed change was sent again while connections were refused. The error was not `ErrOutcomeUnknown`.

**Cause.** Only a 5xx reply left an earlier call's attempts open.

**Fix.** With the caller's own id, a call that runs out of time with no final reply has an unknown outcome.

**Test.** `TestARepeatThatReachesNoMemberHasAnUnknownOutcome`.

**Cost.** A first call with an id of its own gets that error too, since the client cannot tell it from a repeat.
