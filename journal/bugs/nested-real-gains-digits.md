# A nested `REAL` gains digits

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** `0.1::REAL` is 0.10000000149011612 in a `REAL[][]`, a `REAL[2]` or a struct, and in any list from `/v1/sql`.

**Cause.** These are sent as DuckDB's JSON, which widens each float to a double.

**Fix.** Open, and not tried. [The fix for `real[]`](real-in-an-array-gains-digits.md) rewrites single items. These need a walk of the JSON by its type.

**Test.** `TestANestedRealHasAFloatsDigits`.

**Cost.** A client must narrow the number to a float to get the stored value.
