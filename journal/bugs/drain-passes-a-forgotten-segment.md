# A drain passed a server that kept a segment which the store had forgotten

**Found by** reading what [an earlier fix](drain-clears-only-copy.md) had left.

**How it showed.** A server kept an orphan that no table listed, as it does after a restore from before that segment. `tidemark drain` said that it could be stopped.

**Cause.** A drain judged listed segments alone.

**Fix.** Every unforced drain asks a live server what it holds, and is refused over such an orphan. The operator adds it again, or releases it.

**Test.** `TestAServerIsNotDrainedWhileItKeepsAnOrphanThatNoTableLists`.

**Cost.** A drain reads the server's listing, for 2 s at most. An orphan stands in the way even if another server has it too.

## A server that is stopped

A stopped or silent server was still passed, by a drain and by `retire_server`: the store kept no record of orphans.

Its record has a label for that, `keeps:orphans`. An epoch's first version sets it to `unknown` on every registered server, since one that never returns may hold anything that was forgotten.
The roster then sets it to `true` or removes it. A server learns its orphans only as it is told that it is verified, so it sends a beat at that moment, marked with the term, and only a marked beat can clear the label.
With the label and no answer, a drain or a retirement needs `force`.

`TestAStoppedServerThatKeepsAnOrphanIsNotDrained` and `TestAServersRecordSaysWhetherItKeepsOrphans` show it. The cost is a version or two after a restore, and `force` to retire a server
that has not run since. The label had [holes](orphan-label-is-cleared-while-the-engine-keeps-the-orphan.md).

## An orphan under a listed name

An independent, model-run test of restores found that a running server was passed if an older segment had its orphan's name, as after any refresh. The drain looked the name up, and not the id.
`TestAServerIsNotDrainedWhileItKeepsAnOrphanWhoseNameIsListedForOtherData` shows it.
