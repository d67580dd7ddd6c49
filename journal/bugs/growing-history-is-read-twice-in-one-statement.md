# A growing history was read twice in one statement

**Found by** an independent, model-run test.

**How it showed.** Both halves of a hybrid table grew. One statement counted the history's rows through the whole and directly, and got 554 and 552.

**Cause.** Such a statement is refused if two tables read one stream. But a table named only the first of its halves that grew.

**Fix.** It names each, and two tables may share none.

**Test.** `TestAHybridTableIsNotReadBesideItsHistoryWhileBothHalvesGrow`.

**Cost.** None.
