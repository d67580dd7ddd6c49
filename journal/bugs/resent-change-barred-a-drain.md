# A change that was sent again barred a drain for a day

**Found by** an independent, model-run tester of [the bar on drains](drain-gave-up-a-copy-in-doubt.md). No release has it.

**How it showed.** A writer committed a stream many times a second, and sent each change again until it was acknowledged. After eight kills of the leader, a drain got 409 for a growing segment that had been online and committed.
Slow commits do the same if a server dies together with the leader, and stays away until the next one.

**Cause.** A copy in doubt was compared only with what was listed at a revision. A segment that came and went before then never matched.

**Fix.** The sequencer remembers the data of the last 65,536 online segments that its term has dropped or replaced, and those match too. An earlier term's do not, since the forgotten change may be the revert that brought one back.

**Tests.** `TestACopyInDoubtBarsNoDrainIfItsDataCameAndWentWhileItsServerWasAway`, `TestACopyInDoubtBarsADrainIfItsDataCameAndWentUnread`.

**Cost.** A hash for each segment that ends, and up to about 6 MB on the leader.

**What remains.** A second election before the server reports still leaves the bar, until an operator releases the copies: `TestACopyInDoubtBarsNoDrainIfItsDataCameAndWentUnderAnEarlierLeader`.
