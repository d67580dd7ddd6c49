# Halves partitioned by different columns were joined

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** The history was partitioned by `customer` and the live half by `order_id`. A query for one customer was complete, and
skipped the live segment with that customer's row.

**Cause.** A query's keys go to both halves, and the join did not compare their columns.

**Fix.** The import is refused before it changes anything, also if one half is from an earlier import. With `--partition-column`, a half
that lacks that column loses its partitions and its function, and is read whole.

**Tests.** `TestPinotsImportKeepsAnswersRight`, "halves on different columns are not joined".

**Not chosen.** Keeping the history's column unasked would be wrong for a client whose keys are the other's.

**Cost.** Such a table needs `--partition-column`, and prunes only one half.
