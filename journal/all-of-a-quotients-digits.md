# Keys, sums and subqueries keep all of a quotient's digits

**Problem.** [PostgreSQL's division](postgresqls-division.md) was exact only within one formula. As a key, in a sum and in a subquery's column, a quotient was cut to 18 places.
So `ORDER BY avg(qty / 7.0), name` had another order than in PostgreSQL. `round(avg(qty / 6.0), 1)` and `round(qty / mean, 2)`, which had been right by chance, were refused.

**Decision.** The value that is shown stays as it was. Whatever decides by it reads another form.

- A key is text that has every digit and sorts as the number does. A group gains it as one more key.
- A sum is added up in three parts of 128 bits, with the most places that any term has. Those merge on servers as any sum does, and are an operand of the next formula.
- A subquery gives the same four numbers as hidden columns. Those that nothing reads are taken out.

| Other option | Why not |
| --- | --- |
| A second key with the next 16 places | A sum's first key is not its value cut short, so the pair would not sort. `count(DISTINCT)` takes one key. |
| A key of 128 bits | A product of two quotients has 40 places. |
| A key for one quotient too | `ORDER BY avg(ms), name` would leave the scan. Two that differ agree to 18 places only if the divisors have about ten digits. |
| Refuse where the sides are near | Equal sums are common: a small group's twelfths often add up to 1. |

**Answers.** A model wrote the statements, which ran on 3,000 rows in PostgreSQL 15. They were written before this change, and their refusals guided it. The figures for now are from one DuckDB, with no cluster.

| Statements | Wrong before | Wrong now | Refused before | Refused now |
| --- | --- | --- | --- | --- |
| 1,000 that show, round, test, sort or group 84 formulas | 1 | 0 | 60 | 32 |

The wrong one was a sum of doubles, off in its fourteenth digit. Its path has not changed, and the later check allows a double that much.
Of 159 others, many of them aimed at ties, 4 are wrong and 4 are refused.

Another model then asked 309 statements of a cluster with four servers, three times each. 189 of them were new.
Those that matched PostgreSQL in rows, names and types rose from 268 to 278, and no value was wrong. Two that had matched were refused, [by one fault](bugs/hidden-columns-were-ambiguous.md) that is now fixed.

**Cost.** This is CPU time for a million rows in one DuckDB, as the mean of three runs on a busy machine.

| Work | Cut | Exact |
| --- | --- | --- |
| A sum of quotients that is rounded, tested or sorted | 182 ms | 267 ms |
| The same, and shown whole too | 182 ms | 459 ms |
| `ORDER BY price / ms * 3, id` | 335 ms | 758 ms |

A sum of quotients that has a further sort key no longer finds its top groups in rounds.

**What stood in the way of the rest.** Other cases still went by 18 places, until [a later change](numerics-in-full.md). `CASE`, `coalesce` and `abs` could choose among parts, and a `UNION` or a `*` needs its columns written out.
`avg(ms / 1000.0)` needs the places of each quotient, which the scan does not work out.
