# Segments from a table with only former schemes were skipped by key

An independent, model-run test of imports found it. An import or a revert brought back segments from a time when their table had `partition_former` and no current scheme. Queries for their keys were complete and empty.

**Cause.** `formerFor` took a table with no partition count to have no schemes at all.

**Fix.** It passes on the former schemes too, for imports and reverts alike. `TestAnImportNotesTheFormerSchemesOfAFileWithNoCurrentOne` shows it.

**Cost.** Queries by key read the partitions of those schemes too.
