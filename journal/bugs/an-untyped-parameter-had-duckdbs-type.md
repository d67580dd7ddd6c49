# A parameter with no type had DuckDB's

**Found by** an independent, model-run tester.

**How it showed.** `substr(code, $1, 3)` with -1 counted from the end. `date_trunc($1, day) = $2` dropped the zone of `$2`.

**Cause.** A call on a bare parameter skipped its rule, so DuckDB chose the type. The value then matched no rule, and the call kept DuckDB's meaning.

**Fix.** The rule that PostgreSQL would choose gives the parameter its type, and the call the type of its result.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** `substring(s, $1, $2)` with no types is refused, since PostgreSQL takes both for patterns. `ts - $1` and `day - $1` still take an interval and a number, and refuse a time.
