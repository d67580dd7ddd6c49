# A numeric's small error was magnified, and then rounded

**Found by** a model that had not written [the rule for approximate numerics](../numerics-in-full.md), on real processes beside PostgreSQL 15.
It wrote 140 report statements and about 170 with near ties, and generated 1,100 more. No sort, group, join or set operation was wrong. These were, and most had been before that rule:

| Statement | Gave | PostgreSQL | Cause |
| --- | --- | --- | --- |
| `round((sqrt(b + 1.0) - sqrt(b)) * 1e9, 4)` | 28867.5110 | 28867.5100 | The margin around a step went by the result's size. After a difference, the error goes by the operands'. |
| `round(power(1 + r / 1e8, 1e8), 9)` | 1.015113066 | 1.015113065 | An exponent multiplies the base's error. |
| `power(0.5, 100) > 0` | true | false | PostgreSQL 15 keeps a whole power to 16 places. |
| `exp(-800.0) > 0`, `ceil(exp(-50.0))` | false, 0 | true, 1 | A double, and then a DECIMAL, made zero of it. |
| `floor(1700000000999999999 / 1e9)` | 1700000000 | 1700000001 | It was done in integers, but PostgreSQL first rounds the quotient to 8 places. |

**Fix.** A value now has a *reach*, the size that its error goes by, through arithmetic, sums, `exp` and `sqrt`. If a statement loses one, as through `abs` or a subquery, each rounding takes the full form.
With no full form, it refuses a difference that cancels six digits, and keeps a margin of nine. If it may have lost one within another, it is refused outright.
Whole powers are rounded as PostgreSQL's are, and a dividend of over 16 digits takes the quotient itself. The other cases are refused.

To refuse every cancelled difference under a rounding would have been simpler. But `round(100 * (power(a / b, 1 / 3.0) - 1), 2)` cancels wherever nothing grew.

**Refusals in plain use.** Of the 140, 10 were refused before that rule and 24 after it, mostly for a sort by a logarithm or a power.
A `SELECT`'s own order now compares each value with its neighbours, and is refused only if they are too near to call. A bare logarithm sorts by its operand. That leaves 10.
Three of those group by a bucket such as `power(10, floor(log(price)))`, which needs a `round` around it.
The fix has a price. Of seven more statements, two are now refused: a rounded deviation, and a rounded running product, of logarithms from a subquery. In `float8` they have no such limit.

**Cost.** This is a cluster's CPU time for a million rows in 50 groups, in three runs on a very busy machine.

| Work | Before that rule | With it | Now |
| --- | --- | --- | --- |
| `ORDER BY avg(ms / 1000.0)` | 0 to 10 ms | 410 to 530 ms | 10 to 20 ms |
| `round(avg(CASE WHEN ms = 0 THEN 0 ELSE price / ms END), 2)`, with some quotients below 0.001 | 200 to 260 ms | 2,060 to 2,230 ms | 1,100 to 1,390 ms |
| The same, with none below 0.001 | 290 to 850 ms | 2,200 to 2,490 ms | 320 to 690 ms |

A sum of quotients that end has all of its digits, and the places of its smallest dividend's quotient, so one `min` replaces the work on each row.
A rounded average of other quotients is taken as it is unless it is near a half. That, or a quotient below 0.001, sends the statement to the run in doubles, which still works out each row's places.

**Also.** `interval '1 hour' * x` failed on a table with a column named `a`, which hid a lambda's parameter.

**Test.** The `magnified` statements of `TestNearTiesAreDecidedAsInPostgreSQL`.

## A second reading

Another model read that fix and wrote 118 statements against its margins. 39 were wrong, and six more statements found two further cases. Most need ten digits or more, or values that no report has.

| Kind | Statement | Gave | PostgreSQL | Now |
| --- | --- | --- | --- | --- |
| A value that seemed to lie on a step was trusted | `floor(exp(34.0))` | …455 | …454 | It is trusted only where it is known to end, as a whole logarithm or a short whole power does. |
| A logarithm near 1, or to a base near 1 | `round(log(1.0000000001, 2.0))` | 6931471232 | 6931471806 | Its reach has the operand's error, even at zero, and the base's. |
| A product or a deviation left a double's range | `exp(-400.0) * exp(-400.0) > 0` | false | true | A step outside 1e-290 to 1e290 is refused, under a rounding too. |
| A power of a value with an error | `round(power(power(1.0000001, 1000), 1000), 11)` | …261 | …255 | The power magnifies each operand's reach. |
| An exponent that only seemed whole | `power(0.5, 100 / 3.0 * 3) > 0` | false | true | So small a power is refused. |
| A long sum | `round(sum(ln(qty + 1.0)), 6)`, of 1.4 million rows | …748 | …709 | Its reach grows with its count. |

None of the 124 is wrong now, but nearly all are refused. The 140 reports lose nothing: the same 10 are refused. Of 21 new reports with logarithms and powers, all are answered.
The first draft refused four of those. A logarithm from a subquery had lost the mark that it ends, and the range checks made a logistic curve too large, since each check writes its operands again.

Generated chains then found one more, `floor((SELECT ln(1.0001)) * 1e16)`: a logarithm's reach was let go unnoticed. Now that is so only for an operand of two places or fewer.
The margins are still reasoned, not proved. A few nested functions can take seconds, even on constants, and the new checks made some statements take three times as long, in one run on a very busy machine.
24 statements with near ties among the top of 40 or 50,021 groups, each asked twice and then twice with its text padded, gave 22 right answers and two refusals. No counter was read to confirm that they used rounds or kept partial results.

## The fix broke Grafana's steps during an upgrade

The whole suite then failed `TestAnUpgradeKeepsDuckDBsDialectUntilItsOperatorHasChosen`. The floor of a very large quotient had gained a branch that works the quotient out, with a function that 0.6's servers lack.
Grafana's `floor(extract(epoch FROM t) / 300)` had that branch too, though no time within 300 years of 1970 takes it. For a time, that branch is now a refusal, and only within a part in 10^14 of the next step.
