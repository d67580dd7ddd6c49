# Text under a cast to a time is misread

**Found by** an independent, model-run test.

**How it showed.** With JDBC's `setString`, `ts >= ?::timestamp` read `03:00:00 PM` as three in the morning, and `?::date` read `11/04/24` as the year 11. `SELECT $1, $1::interval` sent back rewritten text.

**Cause.** Only implied casts were checked, and one value served all of a parameter's places.

**Fix.** The value stays text, and [each cast to a time reads it by itself](time-through-a-call-loses-its-pm.md).

**Test.** `TestPostgreSQLsProtocol/varchar`.

**Cost.** Forms that the manual does not list, such as `11/04/24`, are refused under a cast, `TRY_CAST` included.
