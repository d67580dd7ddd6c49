# date(ts) was named ts

**Found by** an independent, model-run tester.

**How it showed.** `SELECT id, date(ts) … ORDER BY ts DESC LIMIT 3` sorted by the day, and gave the orders 72 to 74 for 95 to 93.

**Cause.** DuckDB parses the call as a cast, and a cast is named for its operand.

**Fix.** `Spell` marks the call, which becomes the cast after it is named.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** The column is now called `date`, as in PostgreSQL.
