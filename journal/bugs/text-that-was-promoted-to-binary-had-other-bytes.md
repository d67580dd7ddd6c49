# Text that was promoted to binary had other bytes

**Found by** an independent, model-run tester.

**How it showed.** After pyiceberg made a text column binary, `id=\x41;` was read as `id=A;`, and text outside ASCII stopped the table.

**Cause.** A file may store a column in another type than its table's, and every such pair went to DuckDB's `CAST`. From text to bytes that reads escapes.

**Fix.** One table in `sql/lake/types.go` lists each pair of stored and wanted types that is read, with its SQL. Any other pair is refused by name. This pair uses `encode`.

**Test.** `TestAStoredValueIsReadUnchangedOrNotAtAll`.

**Cost.** None.
