# A percentile of equal values was not that value

**Found by** a model that compared statements with PostgreSQL 15. `percentile_cont(0.3)` of 0.1 and 0.1 was 0.09999999999999999, so `price <= p` lost every row of that price. Of 300 such prices, 25 were missed.

**Cause.** PostgreSQL adds a share of the two values' difference to the lower. DuckDB weighs both, and each product is rounded. Beside an infinity the first way mostly gives NaN, and the second an infinity.

**Fix.** In PostgreSQL's dialect, a result within rounding of the discrete percentile becomes that one, which is always one of the two values. The scan does the same. An infinite result is refused, and the scan declines to rank a column that has an infinity.

| Other option | Why not |
| --- | --- |
| PostgreSQL's formula, on a sorted `list` | `list` does not merge, so servers would send rows. |
| Leave the new expression to the scan's last step | That adds 3 to 6 ms of CPU to each percentile panel. |

A point between two different values can still differ in its last digit, as other floats can.

**Test.** `TestPostgreSQLsDialect/percentiles`.
