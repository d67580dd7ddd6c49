# In the SQLite example, `*` had another order on each server

**Found by** an independent, model-run test of the example engines.

**How it showed.** Two segments had the same columns in two orders, as the example allows. `SELECT * … ORDER BY 1`, a `UNION` and `WITH u(a, b) AS (SELECT * …)` took other columns on each server, and both answered.

**Cause.** A query's table has the order of the first segment that its server is asked for.

**Fix.** A statement that has a `*` runs again with the columns sorted by name, and is refused if its rows differ. So every answer is the one for an order that all servers share.

**Considered.** To sort the columns and run once is shorter, but would silently change `ORDER BY 1` for a table whose segments all agree. To find positions in the text takes a parser.

**Test.** `TestTheSQLiteExampleGivesNoAnswerThatDependsOnTheOrderOfColumns`.

**Limit.** Servers whose segments have different sets of columns, against the example's header, can still count positions differently.

**Cost.** Such a statement runs twice, unless the columns are sorted already. It is refused if it uses positions, even where all segments agree, or if `random()` or the clock changes its rows. With a list of columns it is not.
