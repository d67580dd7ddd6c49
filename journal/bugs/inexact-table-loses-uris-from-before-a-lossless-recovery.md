# An inexact table loses the uris from before a recovery that undid nothing

**Found by** an independent, model-run test of the fixes to restores. **The first form is open.**

**How it shows.** Five `uri`s are corrected after a backup, and a `recover` then loses nothing. Later the router's trail misses one other change of a `uri`. A restore of the backup names the table as inexact, and all five go back to the backup's.
In a second form the trail was whole, but an earlier restore had undone one change after 130 that it kept. All 130 went back.

**Cause.** A trail does not say how much a restore undid, so that is [found by what adds up](second-restore-brings-back-an-undone-uri.md). With a gap nothing does, and every earlier epoch is taken as undone.
In the second form, the search began at the epoch's start and gave up after 128 tries.

**Fix, of the second form.** The search also runs from the end, where a restore from a recent backup cuts. A cut that is over 127 changes from both ends is still missed, and the table is named as inexact.

**Ways out of the first, each weighed.**

- Match the new epoch's first digest with an earlier version's. A placement's digest does not cover `uri`s, so a restore that undid only those looks the same as one that undid nothing.
- Take every earlier epoch as kept. That brings back a `uri` that an operator undid, which the report's advice does not mend.
- Have the store tell routers which version an epoch came from, and keep that in the trail. That would do it, with a change to the feed's protocol and the trail's format.

**Tests.** `TestARestoreFindsWhatAnEarlierOneUndidAtEitherEndOfALongEpoch`, in `internal/store/backup`. Beside it, `TestAnInexactTableKeepsAURIFromBeforeARecoveryThatUndidNothing` is expected to fail.

**Cost.** Up to twice the tries for a table that does not add up.
