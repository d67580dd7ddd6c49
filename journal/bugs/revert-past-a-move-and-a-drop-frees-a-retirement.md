# A revert past a move and a drop let the last confirmed copy be retired

**Found by** an independent, model-run test of the earlier fixes. a98e576 has it too.

**How it showed.** A segment moved from an external server to a registered one, and was dropped. One revert undid both, so it was listed on the external server, which might have deleted it.
The registered server kept its copy unlisted, and was retired without `force`. A restore from before the move did the same, once the server's orphans were released.

**Cause.** No single change showed both kinds of server as the segment went, so nothing set [the table's label](retire-passes-an-external-segments-last-copy.md). A restore undoes the label in any case.

**Fix.** A change that brings an old id back on external servers alone sets the label. A restore takes `keeps:tracked` from every server, so every table counts for those, as after an upgrade.

**Tried, and undone.** To set the label when a segment leaves its external servers misses one that is dropped there and added on a registered server with its old id. It also labels every table that is migrated.

**Tests.** `TestASegmentThatComesBackWithItsOldIDOnExternalServersProtectsItsOldServer` and `TestAServerFromBeforeARestoreIsNotRetiredOverASegmentOnExternalServers`, in `internal/store/ops`.

**Cost.** Reverting the drop of a segment that only external servers ever had sets the label too. After that, or after a restore, retiring a registered server may need `force` while a segment is on unvouched external servers alone.
That includes a server that joins after the revert, so this fix reopened a needless refusal which had just been mended. The last case of `TestALastCopyThatAnEarlierReleaseLeftUnlistedIsNotRetired` caught it, and is now expected to fail.
To take `keeps:tracked` from every server instead would spare the newcomer. But a change is not worked out again when a server that it does not name changes, so it could overwrite that server's record.
