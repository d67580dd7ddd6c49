# Recover took a router's longer history in place of the disk's

**Found by** an independent, model-run test of the fixes to restores and members.

**How it showed.** A store came back from old disks and acknowledged a change. A router held six versions of the lost history. A plain `recover` rolled forward to
the router, and undid the change.

**Cause.** A router past the disk's last version has no hash that the disk can check, so it passed for a descendant. That was always so, but it took `--routers`
until a recovery [asked the routers that its folder knows](backup-from-a-new-member-names-no-router.md).

**Fix.** A recovery takes a router's placement only if that is shown to come from all that the disk committed. Either of two things shows it:

- The router's [mark](router-away-through-a-trim-follows-another-history.md) is at or past the disk's head, in the disk's last stint.
- The router's [trail](refill-commits-a-superseded-uri.md) has the disk's own digest at the last committed version, or a later one.

A mark that contradicts a committed stint refuses it in any case, and [only the mark counts](recover-takes-a-fork-after-a-crash.md) once a router has seen the store go back. The operator then chooses, with `--no-roll-forward` or `--prefer-router`. A seed keeps the router's last 4,096 digests, so that
the recovery of a longer log can ask the same of it.

It has since come to need [the disk's last version](recover-takes-a-fork-after-a-crash.md#when-no-router-saw-it), committed or not.

**Tried first.** Refusing only on evidence of a fork: a contradicting mark, or a router that had seen the store go back. A router that was cut off meanwhile, and whose history ended in a later stint, gave neither.

**Not chosen.** Refusing every stint that the disk does not know. Any election that the disk missed looks the same, and that is when rolling forward is needed most. Hashes in place of digests: a router is sent only the last of each batch.

**Tests.** `TestRecoverTakesNoLongerHistoryInPlaceOfOneThatItsDiskCommitted` in `test/member`, and `TestALaterRouterIsRefusedOnlyIfItMayLackWhatTheDiskHas` in `internal/store/backup`.

**Cost.** A sound router is refused if neither shows it: one with no folder, one of an earlier release, or one that is about 300,000 versions past the disk. That takes `--prefer-router`.
A digest leaves out origins, so two histories that differ only in a `uri` at that version pass for one, unless the mark tells.
