# A parameter of 10 PM was read as 10 in the morning

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `ts < $1` counted 10 rows for 22. `03/04/24` was in the year 3, BST was Bangladesh, and `01:00:00 3 days` lost its days.

**Cause.** The text went to DuckDB's cast, whose grammar is not PostgreSQL's and drops words that it does not know.

**Fix.** `postgres/times.go` takes only the forms that both read alike, and writes them out afresh. That holds too for a value of no type whose place is a time. Java's three-letter zones are refused as a setting.

**Test.** `TestPostgreSQLsProtocol/times`.

**Cost.** Some forms that happened to be read rightly, such as `10:00 AM`, are refused.
