# A pass waited for ever on a dead server

**Found by** an independent, model-run tester.

**How it showed.** With one server dead, a file that was damaged and then mended left its table unsynced.

**Cause.** A pass resent its change until every server had given a reason, and a dead one gives none.

**Fix.** After each 503 the pass lists its folder, and begins again if one of its files has changed. The store's `problem` no longer waits for a server that is down.

**Tests.** `TestAPassFollowsAnOverwriteThoughADeadServerNeverRefusesTheOldBytes`, `TestAFileWhoseChecksumFailsReplacesNoSoundCopy`.

**Cost.** A listing for each 503.
