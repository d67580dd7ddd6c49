# The last release's sync stopped at a deleted last file

**Found by** a model that tested [an earlier fix](deleted-last-file-stops-a-historys-sync.md).

**How it showed.** Beside upgraded members, each pass of 31564537's `sync` got `needs_force` once a history's last covered file was deleted.

**Cause.** The store asked for `shrink`, which that release cannot send.

**Fix.** Each pass of either build sets `x_sync_base`, so the store takes that for `shrink` in this guard. This build's `sync` would have sent it at the refusal anyway. An import or a revert that copies the setting does not count.

**Test.** `TestTheLastReleasesSyncMayDeleteTheLastCoveredFile`.

**Cost.** The store knows the name of one of `sync`'s settings.
