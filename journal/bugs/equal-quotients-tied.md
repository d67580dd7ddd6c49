# Equal quotients tie, where PostgreSQL tells them apart

**Found by** a model that compared statements with PostgreSQL 15. There `4 / 3.0` has 16 places and `16000 / 12000.0` has 20, so they sort, group and compare as two values.

**Cause.** Every quotient has 18 places here.

**A fix that was taken back.** In 4bdfd689, a statement that sorted, grouped or tested a quotient worked out PostgreSQL's places from the operands, and kept the result in a `DECIMAL(38, 24)`.
Of 56 generated statements on ties, 42 had differed from PostgreSQL, and then none did. It also refused any double that was rounded at a half.

Another model then ran 106 statements on 4,000 rows, many of them chosen to strain it. 27 that had been right failed, two that had been refused were wrong, and one became right. Four wrong roundings became refusals, and are wrong again.

| What got worse | Cause |
| --- | --- |
| `ORDER BY avg(microseconds)` and `round(amount / quantity * rate, 2)` were refused. | 24 places leave 14 whole digits, and a product has fewer. The statement then ran in doubles, whose guards refuse it. |
| `ORDER BY sum(microseconds / 60.0)` failed. | The sum overflowed 128 bits. |
| `bytes / 1024.0 = bytes / size`, where the size is 1024, lost 204 of 4,000 rows. It had been refused, or right. | A quotient that ends is a product, and kept places that the other side dropped. |
| `round(stddev(ms), 2)` beside `round(variance(ms), 2)` was refused. | A variance of a few integers often lies on a half. |
| A warm `ORDER BY avg(ms) LIMIT 10` took 16 ms of CPU, not 2. With three averages it took 38 ms, not 5. | It was not profiled. The rewritten quotient is a far larger expression. |

**What is left.** The ties, and a double's half. PostgreSQL also gives a deviation of over eight whole digits fewer places than `round(stddev(bytes), 2)` shows here.
To refuse every tie would refuse `ORDER BY avg(x), name`. One scale cannot hold PostgreSQL's digits at every size, so a fix needs its arithmetic as a function of the gateway and the servers.

**Tests.** `TestPostgreSQLsDialect/known_differences` shows the bug. `TestPostgreSQLsDialect/large_quotients` holds what the next fix must keep.
