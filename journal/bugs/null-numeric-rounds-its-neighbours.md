# A NULL numeric parameter rounded the decimals beside it

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `rate = coalesce($1, rate)` lost rows whose rate had 28 places.

**Cause.** It was a `DECIMAL(18,3)`, whose 15 whole digits left 23 for the common type's fraction.

**Fix.** It has no type. Where a cast or an empty list needs one, that is `DECIMAL(4,3)`.

**Test.** `TestPostgreSQLsProtocol/fractions`.

**Cost.** None. The one whole digit of `$1::numeric` can still cost a `DECIMAL(38,38)` its last place.
