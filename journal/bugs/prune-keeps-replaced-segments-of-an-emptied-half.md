# `--prune` kept the segments of an emptied half

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** Pinot replaced a history by a segment with no rows, or deleted it. `import --prune` exited 0, and queries read 207 rows
where Pinot had 7.

**Cause.** The store prunes the tables that lines name, and that half had no line.

**Fix.** The importer drops such a table's segments itself, under the same guard against a sharp shrink. Files with no segment at all are
still refused.

**Tests.** `TestPinotsImportKeepsAnswersRight`, "an emptied half is pruned".

**Cost.** The drop is a later version than the rest of the import. It comes last, since the other half may have just been given the rows.
