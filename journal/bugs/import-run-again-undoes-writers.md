# An import that had left no stage undid writers when it was run again

**Found by** a model's reading of [the fix for resumed imports](resumed-import-undoes-writers.md).

**How it showed.** A small import committed, and its reply was lost. A writer compacted two of its segments. The import was run again, as its error advised, and
the compaction's inputs came back beside its output. The same held for one that was refused before it committed anything, or whose stage had been discarded.

**Cause.** Only a stage told a retry from a new import.

**Fix.** An import is open from when its file has been checked until its caller has heard that it is done. Each open import has a key in etcd, named by a hash of
the file. A run that finds one compares the file with the head, and is refused if it would set anything that a writer has changed since the first run began, or if the log
cannot show that. `force` overrules this. If the earlier run was forced too, it does so only after one such refusal. The Go client confirms that it has heard the end
by a second request. For other callers, the member closes the import once it has sent them the last line.

**Tests.** `TestAnImportWhoseEndWasNotHeardUndoesNoWriterWhenItIsRunAgain` and `TestAnImportThatCommittedNothingUndoesNoWriterWhenItIsRunAgain`.
`TestAnImportThatWasHeardToEndSetsTheTablesAgain` holds the other side.

**Not chosen.**

- Guarding every repeat of a file that the log shows. It needs no record, but refuses ordinary work, such as importing a file again after a revert or a mistaken drop.
- Empty versions for the start and the end. Every import would make three versions, and a trimmed log would forget an open one.
- Leaving out what writers have changed, and committing the rest. Compared with the head, that can be half of a swap.

**Limit.** A last line that is lost on its way to a caller which sends no receipt closes the import all the same. An upload that breaks off opens none, since its file is unknown. [A run that is refused does](refused-import-is-not-remembered.md).
A dry run does not make this check. The store keeps the newest 1,000 open imports, and none across a restore. A member of the earlier release keeps and checks none.

**Cost.** Two writes and three reads of etcd for each import, and one more request from the Go client. Nothing for changes or queries.

**Replaced** by [a base in every import](../bases.md).
