# A restore reports a load that never committed as an orphan

**Found by** the project's own earlier runs.

**How it shows.** A server has loaded a segment for a change that is still waiting, and the store is lost. The report lists the segment under `orphans`, beside those that were committed and lost.

**The two cases.** The store is lost just before it commits that change. Or it commits, acknowledges, and is lost before a router or a server hears. Every disk and process that is left is the same in both.
The command already holds: it lists neither, and the server keeps both. Only the label is at stake, and the writer alone knows which is right.

**Tried and undone.** Servers gave, with their holdings, the last version that they had heard to list one of their loads. If a router answered, and no router or server knew of a version past the restored one, every unlisted load was `doubtful`.
But a server saves that version only once a minute. An independent, model-run test cut the router off, had five segments acknowledged, and then took the member's disk and restarted the server.
All five were `doubtful`, with a warning against adding them. A load that is wrongly offered can be dropped again, but an acknowledged one that is given up is lost.
Passing over what a restarted server says would still mislabel the changes of the store's last second.

**Ways out, each weighed and none built.**

- Call such a segment `doubtful` whenever a router was compared. A router that was cut off long before would then move every lost segment out of the list that operators add back.
- Have servers record that a copy has been listed, and call the rest `doubtful`. That would be right for all but the last moment's changes. It needs a new state in the holdings protocol, and every engine's
  storage would have to save it, or a restart would make all lost segments doubtful. It is the one to try.

**Tests.** In `test/servers`, `TestARestoreOffersNoLoadThatNeverCommittedAsAnOrphan` is expected to fail.
`TestARestoreOffersAsAnOrphanWhatTheRouterMissedThoughItsServerCrashed` fails with what was undone.

**Closed later.** What was left open here went when [restores came to go by commands](../restore-by-command.md). Those tests now pass.
