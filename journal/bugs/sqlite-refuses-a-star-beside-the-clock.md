# The SQLite example now and then refuses a `*` beside the clock

**Found by** an independent, model-run test of the earlier fixes. The first of these is open. All three came with [the check of the columns' order](sqlite-star-has-each-servers-order.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `SELECT *, unixepoch() - time …` was refused in 1% of runs | The clock ticked between the check's two runs | None |
| `random()` was refused beside the text `'made in x'` | The search for `*` and `IN` looked inside quotes | It leaves out quotes and comments |
| A `UNION` of two `SELECT *` that named `order_id` was refused | The name was taken for `ORDER BY` | Only the keyword counts |

**Tried and undone.** Each date function repeated its first answer to the same arguments. A second tester's date filter on a million rows then took 5 s, not 0.5, so that was kept for statements whose two runs differed.
A third tester then got a wrong answer: calls with other arguments read a later `now`, and a complete answer had 29,000 rows of 30,000. A refusal is better, and a list of columns avoids it.

**Tests.** `TestTheSQLiteExampleGivesNoAnswerThatDependsOnTheOrderOfColumns`. `TestTheSQLiteExampleTakesAStarBesideTheClock` is expected to fail.

**Since then.** The example [takes no SELECT](../example-payloads.md), so this check and its test have gone.
