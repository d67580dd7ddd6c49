# A nested `REAL` gains digits

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** `0.1::REAL` is 0.10000000149011612 in a `REAL[][]`, a `REAL[2]` or a struct, and in any list from `/v1/sql`.

**Cause.** These are sent as DuckDB's JSON, which widens each float to a double.

**Fix.** `nestedJSON` casts each `REAL` in a value to text, and that to a double, which then prints with the float's digits. Both protocols get their rows from there.
The first guess was that this needed a walk of the JSON by its type. DuckDB's casts do that walk.

**Test.** `TestANestedRealHasAFloatsDigits`.

**Cost.** Two more casts of each such value in an answer. A statement's own `to_json` still widens, as in DuckDB.
