# In the DuckDB example, a number meant one thing on one server and another on the next

**Found by** a model's reading of the example, and then reproduced.

**How it showed.** `x` was an integer in one server's segment and a DOUBLE in another's. For 15, `x // 2` was 7 and 7.5, its text was `15` and `15.0`, and its hashes differed. Both servers answered.

**Cause.** Each server took the table's columns and types from the segments that it was asked for. Four earlier fixes refined that guess, but no server can see a mix that is spread over two.

**Fix.** The payload lists the table's columns and types, so every server has the same. A segment's column is converted to its type, and a value that does not survive the way back is an error. A column that a segment lacks is null.
That replaced the widening of integers, the search for columns that are all null, and the 213 lines that checked aliases. It also ended [their refusals of sound SQL](examples-refuse-sound-sql-with-aliases.md),
and [the 422 for a column of other servers' segments](duckdb-answer-depends-on-which-files-share-a-server.md).

**Considered.** With an optional list, the default would stay wrong. With a file on each server, two servers' files could differ. To read all numbers as DOUBLE would round long ids.

**Tests.** `TestANumberIsReadAlikeWhereItIsAnIntegerAndWhereItIsADouble`, `TestAColumnOfOtherServersSegmentsIsNull`, `TestAQualifiedNameIsNotTakenForAnAlias` and `TestOnlyNamesAndTypesAreTakenForColumns`.

**Cost.** A payload with no `columns` is refused. Earlier builds ignore that field, so clients can add it before their servers are upgraded. A name that is misspelt in both the list and the SQL reads as null.
A column whose type is not spelt as DuckDB spells the file's is cast twice for each row. A load and a start each save a pass over every file.
