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

**What is left.** A crash in the few syncs between the new seed's last byte and its record forgets both. The seed of a member that is stopped during the second run is not seen; the report names that member as not compared.

**Cost.** One field in `member.json` and in a member's report, and one path on the peer port.
