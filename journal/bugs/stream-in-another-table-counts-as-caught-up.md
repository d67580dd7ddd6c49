# A stream that moved to another table counted as caught up

**Found by** an independent, model-run tester.

**How it showed.** One change dropped a growing segment, added one to another table, and retired the server with the only rows.

**Cause.** The ledger assumed that the change had waited, which it does only within a table.

**Fix.** The copy is marked as passed only then. Otherwise its successors' reports must show it.

**Tests.** `TestAStreamThatMovesToAnotherTableIsNotTakenForPassed`.

**Cost.** The server must be retired in a later change.
