# Five small faults of members

**Found by** an independent, model-run tester, who saw the first two once each, and found the rest by reading. Each test below failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `member replace`, run again after it had finished, said "still running: stop it first". | It looked for a running member, and not at where that ran. | A member that runs in a quorum at the address asked for is success. | `TestAReplacementThatHasFinishedCanBeRunAgain` |
| A member with an expired certificate said "cannot reach", and advised `recover`. | A refusal was worded as silence. | It says that something answers, and to check the certificates. | `TestAMemberThatIsTurnedAwaySaysToCheckTheCertificates` |
| `member add` seated a voter that was never let in. | `--peer-url` was spelt otherwise than in the newcomer's flags. | The command refuses, and gives both. | `TestANewcomerIsNotAddedUnderAnotherSpellingOfItsPeerURL` |
| On an external etcd, a leader with a full or read-only folder never trimmed the log. | A checkpoint needed a scratch file. | Without one it is saved from memory. | `TestALeaderThatCannotWriteToItsFolderStillTrimsTheLog` |
| A kill during the rewrite of a full database left its copy behind. | A start removed only other leftovers. | It removes `db.tmp*` too. | `TestARewriteOfTheDatabaseThatWasCutShortLeavesNoFile` |

**Cost.** A checkpoint that is saved from memory keeps its snapshot alive for that long.

**Not fixed.** By reading, a member that is being removed and has the one longest log may be the only one that the others hear after a comparison, while one that has applied the removal refuses it.
The store would then not start until that member is stopped. Nobody has made it happen.

**A later correction.** Saving a checkpoint from memory at first hid the broken disk: `TestEveryAlertFiresOnARealFault` failed, since `TidemarkCheckpointsFailing` stayed quiet. A scratch file that cannot be written counts as a failure again.
