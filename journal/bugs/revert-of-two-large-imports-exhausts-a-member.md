# A revert across two large imports of one table exhausted a member

**Found by** the project's own earlier runs.

**How it showed.** With 4 million segments in each import, the member took 5.7 GB, and stalled.

**Cause.** A revert streams a switch only if no other version of its range changes the same data. Any other switch it lists, at about a kilobyte a segment. A switch
takes a few bytes of the log, so the log's limit did not bound that.

**Fix.** Before it lists anything, a revert counts the distinct names in such switches, and stops counting past 1,000,000. It is then refused as `too_large`, with nothing changed,
and names the way round: import the earlier version of [those tables alone](advice-for-a-refused-revert-drops-later-changes.md), with `--prune`.

**Test.** `TestARevertOfSwitchesThatItCannotHoldIsRefused`, with a limit of 100. The case of 4 million was not run again.

**Not built.** Streaming from the first generation to the last would make it fit. But what is kept whole is judged version by version, and that needs the ties between all their segments.

**Cost.** Some reverts that a large machine could have held are refused. One at the limit still takes about a gigabyte:
in one run on a busy machine, a revert of two imports of the same million names took 96 s, and raised the member's peak from 0.56 GB to 1.7 GB.
