# A restore reports a load that never committed as an orphan

**Found by** the project's own earlier runs. **It is fixed where a router has the store's last change, and open otherwise.**

**How it shows.** A server has loaded a segment for a change that is still waiting, and the store is lost. The report lists the segment under `orphans`, beside those that were committed and lost.

**The two cases.** The store is lost just before it commits that change. Or it commits, acknowledges, and is lost before a router or a server hears. Every disk and process that is left is the same in both.
The command already holds: it lists neither, and the server keeps both. Only the label is at stake, and the writer alone knows which is right.

**Fix.** Both cases get the label that is true of both, `doubtful`. A segment looks lost only if a later version may have been made. Servers already hear, within a second, of the last version to list one of their loads,
and now give it with their holdings. If a router answers, and neither a router nor a server knows of a version past the restored one, nothing is called an orphan.

**Not chosen.**

- Going by routers alone. One that was cut off long before would move every lost segment out of the list that operators add back.
- Going by servers alone. A change that was acknowledged in the last second would be doubtful in any restore that has no router.

**What is left.** If versions were lost, or no router answers, a load that was waiting is still among the orphans. To tell it from them, each server would have to hear of each replica's listing, and save that before a crash.
That is a message for every replica and a synced write on every server for every change, and it was not built.

**Tests.** In `test/servers`: `TestARestoreOffersNoLoadThatNeverCommittedAsAnOrphan` and `TestARestoreOffersAsAnOrphanWhatCommittedWhileTheRouterWasCutOff`. `TestARestoreWithNoRouterOffersNoLoadThatNeverCommittedAsAnOrphan` is expected to fail.

**Cost.** A lost segment is `doubtful` if every router that answers missed its change, and no server heard of it: in the store's last second, or its last minute if the servers crashed too.
