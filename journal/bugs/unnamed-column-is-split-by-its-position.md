# A column with no name was split by its position

**Found by** an independent, model-run tester.

**How it showed.** Files with the columns `a, ""` and `a, b, ""` gave a table with both `C1` and `C2`, each half NULL. `sum(C1)` was 10, and one DuckDB's was 30.

**Cause.** `sync` and servers describe each file alone, and DuckDB then names the column for its place there. Given many files, it unites by the empty name first.

**Fix.** `sync` finds the column in the footer, and names it for its place in the table. Where a file's own name differs, the segment's content says so, as in `?as=C1&rename=C2`.

A mark in the table's description was rejected unbuilt. A server's copy has lost the empty name, so each old copy would have to be compared with its source.

**Test.** `TestColumnsWithNoNameAreOneWhateverTheirPlaces`, `TestAnUnnamedColumnIsNamedForItsPlaceInTheTableAndHidesNoOther`.

**Cost.** Such a file is loaded again whenever the table's name for the column changes. Servers of 31564537 refuse its content, so it waits for their upgrade. If the renamed column is the table's time, the file has no range and is never skipped. Other files keep their content.
