# A catalog's table that was made again stayed old

**Found by** an independent, model-run tester.

**How it showed.** A job dropped a table, made it again and appended, so that it ended at `v2.metadata.json` each time. After 3 of 8 runs answers kept an earlier run's rows, with no mark.

**Cause.** A commit that a catalog named was known by its file's name alone. [The earlier fix](an-iceberg-table-that-is-made-again-stays-old.md) covered only folders.

**Fix.** It is known by its table's id, snapshot and time. The file is read again whenever the catalog's reply differs in those from what was last read, or does not state them. Servers know no commit by its name alone either.

**Test.** `TestACatalogsTableThatIsMadeAgainUnderOneNameIsReadAgain`.

**Cost.** A catalog whose reply has no metadata costs one read of that file at each look.
