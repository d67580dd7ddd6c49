# Equal quotients tied, where PostgreSQL tells them apart

**Found by** a model that compared statements with PostgreSQL 15. There `4 / 3.0` has 16 places and `16000 / 12000.0` has 20, so they sort, group and compare as two values.

**Cause.** Every quotient had 18 places here.

**Fix.** A statement that sorts, groups or tests a quotient works out PostgreSQL's places from the operands, and divides in 128 bits. The value is then PostgreSQL's, so real ties need no refusal.
A double that is rounded at a half is now refused at any size, and so is a root of over six digits. At a billion steps that refuses about one row in 50,000, by the width of the guard.

**Measured.** 56 statements sorted, ranked, grouped and joined on quotients of 3,000 generated rows, which were small fractions with both sides multiplied alike. 42 differed from PostgreSQL 15 before, and none does now.
On four busy cores, `WHERE ms / 7.0 > 300` over a million rows took 0.53 s before (one run), and takes 0.6 to 0.95 s. A warm sort of 100,000 averages took 0.17 to 0.25 s, and takes 0.3 s. One of 50 averages took 9 ms, and takes 25.
To read the operands' first digits at every row took 1.9 s, so a quotient's size now settles its places wherever it can.

**What is left.** These are still wrong by the dialect's rule. `TestPostgreSQLsDialect/known_differences` shows each.

| Case | Why it is not exact |
| --- | --- |
| Equal deviations and roots | PostgreSQL cuts `stddev_pop` of 0, 1 and 3 at other places than that of 34 copies of them. A root to 20 places is that of a number of up to 41 digits, and a DECIMAL has 38. |
| A statement that divides a quotient again | The second quotient keeps at least the first one's places. A DECIMAL does not record those, and its 38 digits leave no room to divide. All of the statement's quotients keep 18 places, so that the two sorts are never compared. |
| A statement that runs in doubles | One scale cannot hold 17 digits of quotients of every size. 24 places cover 2.1e-8 to 9.9e13. |
| A quotient that ends after 16 digits | It is a product here. It could be cut too, but `sum(bytes / 1e9)` would then divide at every row. That was not tried. |

**Why no refusal closes them.** A refusal goes by the statement or by the data. By the statement, it must refuse `ORDER BY stddev(x) DESC LIMIT 10` and `ORDER BY avg(ms) / 1000, name`, since some data make each of them differ.
By the data, it must refuse two groups that tie here, unless it knows their places in PostgreSQL, and most such groups tie there too. Either way it refuses plain use.
That does not show that the cases cannot be closed. PostgreSQL's arithmetic as a function of the gateway and the servers would close all four, once no server of the last release is left.

**Tests.** `TestPostgreSQLsDialect/known_differences`, and the section "last digits" of `test/sql/testdata/postgres/statements.txt`, which compares 24 places as text.
