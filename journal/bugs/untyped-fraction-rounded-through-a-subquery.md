# A fraction was rounded on its way through a subquery

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `n = (SELECT $1)` with 1.4 matched 1, as did the same through `WITH`, `VALUES` or `coalesce`.

**Cause.** Its own place implied text or nothing, and `=` later converted that text to an integer.

**Fix.** `followText` finds that conversion in [the bound plan](../parameters-and-the-bound-plan.md). The value becomes a number if that removes it, and is refused if it cannot become one. Bytes and times are treated alike.

**Test.** `TestPostgreSQLsProtocol/fractions`.

**Cost.** One more bind for a statement with such a value, and two more for each value that could be changed.
