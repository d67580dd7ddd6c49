# A restore's report was clean over an undone move and an undone drop

**Found by** an independent, model-run test of the operator's tools. Two more forms came from a later one.

**How it showed.** Every server answered, and in each case the report named nothing, or the wrong thing.

| Before the restore | The report said | It says |
| --- | --- | --- |
| One of two replicas had moved | Nothing | `moved`, with every server to list |
| A segment was dropped while one of its servers was stopped | Nothing | `released` |
| A new segment's only copy was a move's released source | Nothing | `doubtful` |
| A listed segment's only copy was released, on a server not listed for it | `unheld` | `moved` |
| An import was half staged | `orphans`, to add again, which doubled rows | `staged` |
| A compaction's inputs were on a server that had restarted | `orphans`, likewise | `doubtful` |
| Another server had taken one's address | Nothing | Not compared |
| A table's settings had changed | Nothing | `newer.settings` |

**Cause.** One kept replica silenced a segment. `released` was read as "dropped on purpose", and its absence as "lost", though that state is only in a server's memory
and lasts 30 s. Staged tables were not scanned.

**Fix.** The tally counts the online servers that keep each segment against those that answered, and names every unlisted copy that is not just on its way out. An unlisted segment is an
orphan only if it is newer than every listed one and its table is not being staged, or a server already keeps it as one. The rest are doubtful: they still come as placement lines, under their own name.

Naming only the staged ids was tried first. The script still got 1,241 orphans: the import's next batch, which was loaded and not yet staged.

**What cannot be known.** Ids give the order of loading, not of commits. A lost segment that was slow to load is called doubtful. One that was loaded for a change that never
committed, or the newest segment of all if it was dropped, is called an orphan. Only the lost log could tell.

**Tests.** `TestReportNamesEveryDisagreementAndOffersOnlyLostSegmentsAsOrphans` and `TestReportNamesTheTablesWhoseSettingsHaveChanged`, in `internal/store/backup`.

**Cost.** Four bytes for each replica while the command runs. A script that adds `orphans` again must look at `doubtful` too.
