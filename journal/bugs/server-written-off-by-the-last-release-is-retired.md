# A server whose copy 31564537 wrote off was retired

**Found by** a model's reading of [the fix for unloads](copy-written-off-by-the-last-release-is-unloaded.md).

**How it showed.** That release writes off a dropped copy whose volume is away. Its name is added again and replaced, and the replacement is lost. The server could then be drained or retired.
If the replacement was a growing segment that was behind, the copy was unloaded when it returned.

**Cause.** The store lacked two facts: whether that release had led, and until when. Its format is this build's, so no upgrade step runs.

**Fix.** Each term of that release begins by deleting the accounts of other epochs. This build keeps a record that passes for one. A term that finds it gone writes it again with the time, and makes a roll call due.
The roll call's rules then guard drains. A server that returns with an unrecorded copy meanwhile loses its account, so that a true roll call does not free it. Such a copy stays until every stream has read up to the recorded time.

**Tests.** `TestAServerWhoseCopyTheLastReleaseWroteOffIsNotRetiredWhileItsNamesakesSuccessorIsLost`, `TestALostSegmentBarsOtherServersDrainsOnlyUntilTheRollCall` and `TestACopyThatTheLastReleaseWroteOffIsKeptWhileAStreamIsBehindTheUpgrade` failed before.
The first moved from the ledger to the roster, since it needs a change of leader. `TestARollCallIsDueOnceAReleaseOfThisFormatHasLedAgain` runs the real release.

**Cost.** The upgrade gains a step, `tidemark roll-call`. Until then any segment with no confirmed copy bars every drain, and delays the unloads of its table's ranges. A fleet with none drains as before.
A stream that is behind the upgrade delays the unload of every unrecorded copy, such as that of a change which an election cut off.

**Still open.** A model that tested the fix let the volume return while 31564537 still led, and upgraded within the copy's grace. After a roll call the server was retired, in three runs of three.
By reading, `recordRun` doubts a server only when its session begins a run, and the old leader had recorded that run. No fix was tried.
