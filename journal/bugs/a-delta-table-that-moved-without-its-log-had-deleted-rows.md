# A Delta table that moved without its log had deleted rows

**Found by** an independent, model-run tester.

**How it showed.** `up` was resumed on a copy that lacked `_delta_log`, and answered 5 rows for 2.

**Cause.** A table's record of its commit counted only while its folder stayed the same.

**Fix.** It counts wherever the table moves.

**Test.** `TestATableThatMovedWithoutItsLogIsNoPlainFolder`.

**Cost.** None.
