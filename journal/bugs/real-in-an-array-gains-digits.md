# A `REAL` in an array gained digits

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** psycopg read `0.1::REAL` as 0.1, and the same value in an array as 0.10000000149011612.

**Cause.** Arrays are made from DuckDB's JSON, which widens each float to a double.

**Fix.** An item of a `real[]` is written with the fewest digits that give that float.

**Test.** `TestPostgreSQLsProtocol/forms_of_results`.

**Cost.** None.
