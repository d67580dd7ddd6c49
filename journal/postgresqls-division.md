# PostgreSQL's division is a Go function

**Problem.** PostgreSQL chooses each quotient's places by its operands' first digits, and [those places decide ties](bugs/equal-quotients-tied.md). A fix had to keep `ORDER BY avg(x), name` answered, on the scan, and as cheap.

**Decision.** `internal/sql/division` does PostgreSQL's arithmetic, and every DuckDB calls it through its C interface. The types stay as they were.

- A quotient has PostgreSQL's digits where 18 places hold them. Otherwise it is the nearest value that does not end in 00, which rounds and compares with short numbers as PostgreSQL's does.
- Arithmetic on a quotient goes to the function whole, and only the result is cut. So it needs no guard.
- A deviation comes from exact sums. The scan adds those up faster than it collected the values.
- The scan divides two aggregates itself, so an average needs no last step in DuckDB.

| Other option | Why not |
| --- | --- |
| The same rule in SQL, in a `DECIMAL(38, 24)` | It was tried in 4bdfd689, and taken back. 14 whole digits were too few: 27 of 106 statements that had been right failed. A warm `ORDER BY avg(ms)` took 16 ms of CPU, not 2. |
| The rule in SQL, at 18 places | `decimal_division` rounds a half to even, and a `HUGEINT` division takes 450 ns. The Go function takes 145 (`BenchmarkDivide`). |
| Refuse the quotients that get four more places | Any average between 1 and 2 of over 10,000 rows can be one. |
| A decimal library | The rule needs digits in groups of four and one rounded division, which `math/big` gives. |

**Answers.** Each statement ran on 4,000 rows, here and in PostgreSQL 15. A model wrote the first set to break the earlier fix. The others were generated.

| Statements | Wrong before | Wrong now | Refused before | Refused now |
| --- | --- | --- | --- | --- |
| 106 in plain use, with large and small operands | 5 | 0 | 16 | 13 |
| 42 that rank or group equal quotients and deviations | 26 | 0 | 2 | 2 |
| 150 random formulas that are shown, rounded, compared or ranked | 16 | 0 | 28 | 24 |

Two that had been right are refused. Each rounds a double to eleven digits or more, and some row lies on a half as far as those tell.

**Cost.** This is the CPU time of all nodes for one warm statement on a million rows, as the mean of 20 on a busy machine. Runs differ by up to a half.

| Statement | Before | Now |
| --- | --- | --- |
| `ORDER BY avg(ms), k LIMIT 10`, 50 groups | 15 ms | 11 ms |
| The same with three averages and a `HAVING` | 22 ms | 12 ms |
| The first with 100,000 groups | 253 ms | 137 ms |
| `round(avg(ms), 2)` | 5.5 ms | 5.9 ms |
| `round(stddev(ms), 2)` | 49 ms | 10 ms |
| `sum((ms + 200) / (g + 1.0))` | 229 ms | 260 ms |
| `sum(ms / 7.0 * 3)` | 230 ms | 294 ms |

A deviation now needs a formula on the scan, so for a token with a filter DuckDB answers it. The last release's servers lack the functions, so they cannot divide each row.

**Wrong guesses.** A part was taken to hold only aggregates. It also keeps the selected items, to bind them, so old servers failed every average until those got stand-ins.
To move a double's last bit after the division did not survive `* 100`. So the whole formula gives the double.

**What this left.** A key, or a subquery's column, is one `DECIMAL` or one double. PostgreSQL gives a quotient below 1 at least 20 places, and 20 places leave too few whole digits for a `BIGINT`.
To refuse all that might tie would refuse `ORDER BY avg(ms) / 1000, name`. So [keys, sums and subqueries have other forms](all-of-a-quotients-digits.md).
