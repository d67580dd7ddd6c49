# A drain passed a server that kept a segment which the store had forgotten

**Found by** reading what [an earlier fix](drain-clears-only-copy.md) had left.

**How it showed.** A server kept an orphan that no table listed, as it does after a restore from before that segment. `tidemark drain` said that it could be stopped.

**Cause.** A drain judged listed segments alone.

**Fix.** Every unforced drain asks a live server what it holds, and is refused over such an orphan. The operator adds it again, or releases it.

**Test.** `TestAServerIsNotDrainedWhileItKeepsAnOrphanThatNoTableLists`.

**Cost.** A drain reads the server's listing, for 2 s at most. An orphan stands in the way even if another server has it too.

**Still open.** A server that is stopped, or does not finish its listing, is passed: the store keeps no record of orphans, and to refuse would make every dead server need `force`.
`TestAStoppedServerThatKeepsAnOrphanIsNotDrained` shows it.
