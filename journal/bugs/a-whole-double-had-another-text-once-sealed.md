# A sealed whole number had two texts

**Found by** an independent, model-run tester.

**How it showed.** One fraction made a tenant's column a `DOUBLE`, and `--types` then made it `VARCHAR`. Tenant 7 counted 20 rows of 30, since those sealed as doubles read `7.0`.

**Cause.** Servers used DuckDB's cast.

**Fix.** A topic's whole `DOUBLE` is written with no `.0`, as its sealed integers are. A record that did say `7.0` reads `7` too. To refuse the statement, as in a hybrid table, would have left the column unreadable for good.

**Test.** `TestASealedValueReadsAsTextAsALaterRowWouldInEveryZone`.
