# A revert undid half of a swap

**Found by** independent, model-run tests of imports and reverts, and of streams.

**How it showed.** One version split `day-0` into a smaller `day-0` and `day-0-b`, and a writer then compacted `day-0-b`. An unforced revert of the split restored
`day-0` alone, and 40 rows counted twice. That took an import, or a `replace` whose id began with `bulk-`. In another case one version sealed a live table's rows into
its history table. The revert dropped the sealed segment and kept the live one's successor, so the rows were in neither.

**Cause.** `run.tie` joined a version's segments table by table, and not at all for an import that removed no name. It knew an import by its id, which any writer
can choose. Switches had a copy of both rules. `Job.Heeds` trusted ids too, so a revert overwrote a writer's change whose id began like its own.

**Fix.** One rule: a version that both takes data and gives data, in any tables, is reverted whole or kept whole. The switches of one version are judged together.
A job's changes carry its name in the log entry's token, which only a member can set, and which is otherwise empty beside an id. The entry's format is unchanged.

**Tests.** `TestASplitIsRevertedWholeOrKeptWholeWhoeverMadeIt`, `TestASwapAcrossTablesIsRevertedWholeOrKeptWhole` and `TestAWriterCannotPassForARevertByItsID`.

**Cost.** Reverts keep more: one later change of data keeps all of an import that replaced anything, unless the revert is `partial`. Under a leader of the earlier release,
a job's entries lack the token, so it takes its own earlier changes for a writer's, which can only make it keep more.
