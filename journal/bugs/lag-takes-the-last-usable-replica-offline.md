# Lag took a segment's last usable replica offline

**Found by** the project's own fault test: `TestResultsHoldUnderFaults/engine` in `test/audit` failed once in CI.

**How it showed.** A writer declared down the server of a growing segment's furthest replica. In the next version the roster listed the
other replica offline for lag, so queries were refused until a later tick brought it back.

**Cause.** Changes that are ready together share one write. An amendment is then built on a head that the roster has not applied.
`amendGrowing` checked the segment against that head, but read its servers from the last version applied, where the declared one was still up.
Under `strict_groups`, the partition's other growing segments were read from the older version too.

**Fix.** `lagRules` carries the version that is being weighed. A contender's state and labels come from it, and a server counts as having a
strict partition only if that version lists it online for each segment.

**Tests.** `TestLagHeedsADeclarationThatIsNotYetApplied` and `TestLagHeedsAChangeToTheRestOfAStrictPartitionThatIsNotYetApplied` put a change
in the same write as the amendment. That CI met this very interleaving is inferred from its record.

**Not chosen.** Skipping a segment while one of its servers differs between the two versions passes the first test. It misses a change
of zone or tier, and leaves a real laggard online for another tick.

**Cost.** One look-up of a server for each growing replica, at each tick.
