# The SQLite example now and then refused a `*` beside the clock

**Found by** an independent, model-run test of the earlier fixes. All three came with [the check of the columns' order](sqlite-star-has-each-servers-order.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `SELECT *, unixepoch() - time …` was refused in 1% of runs | The clock ticked between the check's two runs | If they differ, both are made again, with each date function repeating its first answer to the same arguments |
| `random()` was refused beside the text `'made in x'` | The search for `*` and `IN` looked inside quotes | It leaves out quotes and comments |
| A `UNION` of two `SELECT *` that named `order_id` was refused | The name was taken for `ORDER BY` | Only the keyword counts |

**Tried first.** Stopping the clock in every statement that runs twice. A second tester's `SELECT *` with a date filter on a million rows then took 5 s, not 0.5.

**Tests.** `TestTheSQLiteExampleTakesAStarBesideTheClock` and `TestTheSQLiteExampleGivesNoAnswerThatDependsOnTheOrderOfColumns`.

**Cost.** A statement whose two runs differ runs twice more, with date functions that go through Python. `date(time, 'unixepoch')` on 100,000 rows took 0.58 s, against 0.03 s, in one run each.
