# A lake's nanoseconds were rounded into the next day

**Found by** an independent, model-run tester.

**How it showed.** In a Delta table that had adopted files with nanoseconds, 23:59:59.999999999 counted in the next month. With `--time` the table was refused.

**Cause.** A file may store a column in another type than its table's, and every such pair went to DuckDB's `CAST`. That rounds nanoseconds to the nearest, and a double to an integer.

**Fix.** One table in `sql/lake/types.go` lists each pair of stored and wanted types that is read, with its SQL. Any other pair is refused by name. Nanoseconds are cut down. A number that its column's type would change fails the load, and so does a partition's value.
A trial that allowed only the formats' promotions refused tables that deltalake writes, which have a `BIGINT` under an `INTEGER`.

**Test.** `TestNanosecondsAreCutDown`, `TestAStoredValueIsReadUnchangedOrNotAtAll`, `TestAPartitionsValueIsNeverRounded`.

**Cost.** A file with text under a number's column, or the reverse, is now refused. Decimals and floats are compared after their cast, as a file is loaded. Copies that 0.7 made are mended when [their hashes are renamed](../what-names-a-lakes-file.md).
