# Any metadata file switched off the guard on pruning by a view

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** A hybrid table's view was imported with `--prune` and only the offline half's metadata, while a real-time server was
down. Its segment was dropped, and routes were complete without it. Metadata that servers answer, which lacks the same segment, did
likewise.

**Cause.** The guard asked whether some metadata file was given, and not whether it lists each table's segments.

**Fix.** Each table needs an ideal state, or the controller's own records of every segment in its view. That holds for every import without
`--trust-view`, so the guard on `--prune` alone is gone. [The account of a view alone](pinot-view-alone-is-taken-as-whole.md) has the rest.

**Tests.** `TestPinotsImportKeepsAnswersRight`, "files that cannot show every segment need trust".

**Cost.** Such an import needs `--ideal-state` or `--trust-view`.
