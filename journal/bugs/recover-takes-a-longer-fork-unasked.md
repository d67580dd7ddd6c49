# Recover took a router's longer history in place of the disk's

**Found by** an independent, model-run test of the fixes to restores and members.

**How it showed.** A store came back from old disks and acknowledged a change. A router held six versions of the lost history. A plain `recover` rolled forward to
the router, and undid the change.

**Cause.** A router past the disk's last version has no hash that the disk can check, so it passed for a descendant. That was always so, but it took `--routers`
until a recovery [asked the routers that its folder knows](backup-from-a-new-member-names-no-router.md).

**Fix.** A router's status gives two things from its floor: whether it has seen the store go back, and its [mark](router-away-through-a-trim-follows-another-history.md). The recovery refuses if the mark
contradicts a stint that the disk committed. It also refuses if any router saw the store go back, unless the mark is in the disk's last stint, which shows that the disk added nothing.

That second refusal can be a false alarm, and an operator with no backup had no way to choose the router's history. `--prefer-router` is that way.

**Not chosen.** Refusing every stint that the disk does not know. Any election that the disk missed looks the same, and that is when rolling forward is needed most.

**Tests.** `TestRecoverTakesNoLongerHistoryInPlaceOfOneThatItsDiskCommitted` in `test/member`, and `TestALaterRouterIsRefusedOnlyIfItMayLackWhatTheDiskCommitted` in `internal/store/backup`.

**What is left.** If no router saw the store go back, and the longer history ends in a stint that began after the fork, it is taken. To tell, a router would have to keep every stint of its history.
`TestRecoverTakesNoLongerHistoryFromARouterThatNeverSawTheStoreGoBack` shows it, and is expected to fail. Routers of earlier releases give no evidence at all.

**Cost.** Three fields in a router's status, and one flag.
