# Merges ran on after their clients had gone, and shut out other tables

Found by an independent, model-run test of limits and bad input. Four slow merges of one table held every slot beside the loops, and another table got
429 for up to 22 s after their clients hung up.

**Cause.** Nothing could stop a step that had begun, and the four slots went to whoever came first.

**Fix.** The stock merge asks its budget for nothing at each pause, and is refused once its client has gone and no other query waits for it. One
table's merges may hold one of the four slots. Its further merges use two places that all tables share, and that nothing else needs.

**What failed.** At first a table could hold three of the four slots. Two tables whose clients still waited then held all four. Keeping the last slot for a table
that has none does not help, since a merge cannot be put off once it runs: the second table takes that slot.

**Tests.** `TestEndlessMergesLeaveRoomForOtherTablesAndStopWithTheirClients` and `TestTwoTablesLongMergesLeaveRoomForAThird` in `test/router`.

**Cost.** On the path of queries: a table that has a router to itself runs three large merges at once, not four, and several tables run up to six.
Four tables that each have a long merge still hold all four slots.
