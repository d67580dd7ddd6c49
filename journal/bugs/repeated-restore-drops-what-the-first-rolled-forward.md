# A repeated restore overwrote what the first had taken from a router

**Found by** an independent, model-run test of the fixes to restores and members.

**How it showed.** A restore rolled forward from a router, which then lost its disk. The restore was run again, as the manual advises after a reboot. It
started from the backup alone, and overwrote the last copy of an acknowledged change.

**Cause.** Only `recover` looked at an earlier seed.

**Fix.** The seed records whether a router gave it. Both commands start from such a seed if it is later than what they were given, and say so. `--no-roll-forward` gives it up.
A seed that is only another backup is replaced, since the operator may be correcting the choice of file.

The same loss had a second way: the earlier seed was forgotten before the new one was written, so a full disk lost both. It stands until the new one is written.

A third way was to follow the advice to recover another member, with a longer log. The first member then followed, and dropped its seed. A waiting member's report
describes its seed, and the command fetches one that a router gave and that is later than its own disk.

**Tests.** `TestRecoveringALongerLogKeepsWhatAnotherMemberTookFromARouter`, `TestRepeatedRestoreKeepsWhatTheFirstTookFromARouter` and `TestRepeatedRestoreCanChooseAnEarlierBackup` in `test/member`, and `TestASeedThatCannotBeWrittenLeavesTheEarlierOne` in `internal/store/consensus`.

## A crash, or a member that is stopped

Both were known from reading.

A crash between the new seed's last byte and its record forgot both seeds. The seed and its stamp are written under other names, one write of `member.json` decides, and whoever next opens the folder
finishes the renames. `TestASeedThatIsCutShortLeavesTheEarlierOneOrTheNewOne` stops it at three points.

A second run could not see the seed of a stopped member, which then followed and dropped it. An epoch says which version it first lacks, and a waiting member with a later seed from a router
outlives it, as a longer log does. `TestRecoveringASecondMemberKeepsWhatAStoppedOneTookFromARouter` shows that. If that member returns only once the second epoch has a quorum, it is
[too late](longer-log-returns-after-a-recovery.md).

**Cost.** Two fields in `member.json` and in a member's report, and one path on the peer port. `member.json` has format 3 during the renames, which earlier builds refuse.
