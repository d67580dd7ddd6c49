# The revert of a commit took another stream with it

**Found by** a model that tested fixes on real processes. 31564537 has it too.

**How it showed.** A revert spanned a commit and the start of another stream, and neither had a partition number. It dropped that stream with no `force`: 110 rows for 180.

**Cause.** Any growing segment of the commit's partition passed for its successor.

**Fix.** A growing segment is a commit's successor if it came in the commit's version, or began later in the same numbered partition, one for each stream that ended.

The first fix only counted, in each partition, the growing segments that return and go. If the commit had no successor, the counts balanced, and the other stream still went.
Order alone is not enough either: with no partitions, another stream may as well begin after the commit.

**Test.** `TestARevertOfACommitWithNoSuccessorTakesNoOtherStream`, and the case "another stream" beside it.

**Cost.** In a live half with no partitions, the revert of a commit whose successor came by a later change needs `force`.
