# A value of no type in a row was compared as text

**Found by** a test that puts each kind of value in each kind of place, and compares the answer with its literal's.

**How it showed.** `(ts, tenant) = ($1, $2)` matched no row unless the time was spelt as DuckDB prints it. Bytes in a row, a struct or a map matched none either.

**Cause.** Inside a row or a list, a quoted literal is text, and DuckDB converts the column to text to compare them.

**Fix.** [The list of casts](../parameters-and-the-bound-plan.md) includes those between fields, and the value takes its column's type.

**Test.** `TestPostgreSQLsProtocol/every_place`.

**Cost.** One more bind for a statement with a time of no known type. In a list of several rows, such values need casts.
