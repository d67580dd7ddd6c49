# A NULL numeric parameter rounded the decimals beside it

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `rate = coalesce($1, rate)` lost rows whose rate had 28 places.

**Cause.** It was a `DECIMAL(18,3)`, whose 15 whole digits left 23 for the common type's fraction.

**Fix.** It is a `DECIMAL(4,3)`, as are the items of an empty list.

**Test.** `TestPostgreSQLsProtocol/fractions`.

**Cost.** Its one whole digit can still cost a `DECIMAL(38,38)` its last place. A larger value that must take its type, as in `lag($1, 1, 12.5)`, is refused.
