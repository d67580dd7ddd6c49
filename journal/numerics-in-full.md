# An approximate numeric decides nothing by its own digits

**Problem.** [Three](bugs/last-digits-decide-a-comparison.md) [earlier](postgresqls-division.md) [changes](all-of-a-quotients-digits.md) each made more places exact, and left the rest to go by 18 places or by a double.
So `ORDER BY abs(a / b / 1000), name`, a `UNION`, and the last key of any sort could still differ from PostgreSQL. Each new function was wrong until someone thought of it.

**Decision.** The default is now a refusal. A numeric's type says whether it is approximate, and that mark goes on until the value is rounded or made a float.
Whatever sorts, groups or matches a marked value uses its *full form*, which has all of PostgreSQL's digits and places. With no full form, a key is refused outright, and a comparison or a rounding at a row that is too near to call.

Everything else only makes refusals rarer, so a gap in it cannot give a wrong answer.

- The full form can be text that sorts as the number does, and that a formula reads back. So `CASE`, `coalesce`, `min`, `greatest` and `lag` are the same call on that text, and a subquery has one hidden column, not four.
- Formulas gained a square root, an absolute value and a deviation, and have no limit of length.
- A statement that lacks a form is rewritten again, with its `*` written out and a key beside each column of a set operation. Others keep their plans.
- The scan sorts one quotient by its 18 places as before, and works out the key only for a tie.

It replaced the free pass for a last key and for one quotient, the trust in equal doubles, and the nudge of a double's last bit.

| Other option | Why not |
| --- | --- |
| Check at run time that neighbours in a sort are not too near | Equal values are common, as in `coalesce(x, 0)`. To know that they are equal there too takes the full form anyway. |
| Run again with 24 or 32 places, and fail unless each quotient fits | Most ratios below 1 would run twice, the answer's types would change, and a second division needs each value's own places. |
| Make every marked value text in a third run | Equal values with other places would be two groups. Without their places, nothing could be divided again. |
| PostgreSQL's `ln`, `exp` and `power` | Their last digit depends on its working precision, so only a port would agree. Those of an integer or a float are `float8`, and need none. |

None of those four was built.

**Answers.** `TestNearTiesAreDecidedAsInPostgreSQL` puts 32 values, each bare or inside one of 12 wrappers, in 34 places that decide. Its 126 rows have equal fractions that PostgreSQL cuts at different places, and unequal ones that agree to 20.
Five of the values and eleven of the places may be refused, and the rest must be answered. A model wrote them, with this change in view.

| Statements, on a cluster and PostgreSQL 15 | Alike | Wrong | Refused, and may be | Refused otherwise |
| --- | --- | --- | --- | --- |
| 170, before this change | 62 | 13 | 35 | 60 |
| The same 170, after it | 105 | 0 | 65 | 0 |
| 928 in 29 of the places, on its first draft | 557 | 0 | 370 | 1 |
| 1,088, with each value in each place | 670 | 0 | 418 | 0 |

The one that was refused otherwise had nine operands, and grew too large in a correlated subquery. An outer query's column now has its full form there.

**Cost.** This is CPU time for a million rows in one DuckDB, as the median of three runs on a very busy machine. The last column has the digits written and read without `math/big`.

| Work | Before | In full | With faster text |
| --- | --- | --- | --- |
| `ORDER BY coalesce(sum(price) / nullif(sum(ms), 0), 0)` | 15 ms | 14 ms | 14 ms |
| `ORDER BY price / ms` | 205 ms | 805 ms | 353 ms |
| `ORDER BY max(price / ms)` | 219 ms | 773 ms | 279 ms |
| `ORDER BY avg(ms / 1000.0)` | 19 ms | 321 ms | 306 ms |
| `round(avg(ms / 1000.0), 2)` | 19 ms | 23 ms | 26 ms |
| `round(avg(CASE WHEN ms = 0 THEN 0 ELSE price / ms END), 2)` | 236 ms | 2,207 ms | 1,298 ms |
| `sum(round(sqrt(price), 2))` | 696 ms | 750 ms | 771 ms |

The two large costs are sums whose every term needs its places. `avg(ms) / 1000` has neither.

**Wrong guesses.** Only keys and comparisons were thought to decide. But `floor(abs(p) - abs(q))` gave 0 for -1, since a difference that ended on a step was taken as exact. `round('0.4999999999999999999'::numeric)` and `%` had the same fault.
These were found by reading. Rounding now takes the full form near a step.
`now()` was taken as a value that cannot be written twice, which refused a sort by `avg(extract(epoch FROM now() - ts) / 60)`.

**What it refuses that was answered.** A sort by `ln`, `exp` or a fractional power of a `numeric`, even as the last key, and [a few rare places](../internal/sql/dialect/differences.md#last-digits).
[A second tester](bugs/small-errors-magnified.md) found that too much, and found more wrong answers.
