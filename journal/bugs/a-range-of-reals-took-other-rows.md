# A RANGE over reals took other rows

**Found by** an independent, model-run tester.

**How it showed.** `RANGE BETWEEN 0.1 PRECEDING AND 0.1 FOLLOWING` over a `real` gave frames of 67 rows in all, for 40.

**Cause.** DuckDB works out the bounds in the key's type, and PostgreSQL in doubles.

**Fix.** Such a key is cast to a double.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** None.
