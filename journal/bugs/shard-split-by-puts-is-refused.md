# A shard split by unguarded puts is refused

**Found by** an independent, model-run tester. 31564537 accepts it.

**How it shows.** A change with no `if_version` puts a new sealed segment, and gives a partition one more stream beside another. It gets 400, and changes nothing. Spell the sealed segment as an `add`, or set `if_version`.

**Cause.** [A second commit by put](second-commit-by-put-passes.md) has the same ops. It differs only in that the sealed segment's name was once a growing one's.

**Options that fail.**

- *Pass a change that also drops a growing segment.* A writer that renews an idle stream in the same change as a second commit sends just those ops, and rows would count twice. `TestASecondCommitWithTheOpsOfAShardSplitIsRefused` holds that.
- *Record each committed name.* That grows with every commit, for good.
- *Look for the name in the log.* The log is trimmed, so to miss it there proves nothing.

**Fix.** The search need only reach back to when the split shard began. The writer saw that shard, so any name that it means to commit grew beside it. [The table's list of names](../changed-names.md) shows whether one did.

**A wrong answer, found on the way.** A second commit by `put` passed if it also merged two shards, since the partition then gained no stream. The same search refuses it.

**Test.** `TestAShardSplitByUnguardedPutsIsAccepted`, `TestASecondCommitIsRefusedThoughItMergesShards` and `TestASecondCommitIsNoSplitOfAShardThatBeganAgain`.

**Cost.** An unguarded commit by `put` reads the list back to its stream's start.

**Open.** Where the list has started afresh, the old rule holds. It refuses the split (`TestAShardThatBeganBeforeALargeImportIsSplitByUnguardedPuts`), and passes the merge (`TestASecondCommitThatMergesShardsIsRefusedAfterALargeImport`).
To refuse that merge would refuse every merge by `put` after an upgrade.
