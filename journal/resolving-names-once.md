# Each name is resolved once, by PostgreSQL's rules

**Problem.** The dialect found a name's column to get its type, and then mostly sent the bare name. DuckDB resolved it again, by other rules: it ignores case, prefers an alias in `HAVING`,
takes `a.b` for a field of an inner column, and treats every subquery in `FROM` as `LATERAL`. Four functions each mended one clause. An independent, model-run tester found seven wrong answers between them.

**Decision.** [One resolver](../internal/sql/dialect/resolve.go) looks for what PostgreSQL would find, and only then for DuckDB's readings. The name is sent as written if nothing else in reach has it in any case.
Otherwise a column gets its source's name, and an item becomes its position. If a source's name could be mistaken too, the statement is rewritten again with a made-up name for every source.

| Other option | Why not |
| --- | --- |
| Qualify names only in `HAVING` and sort keys, and refuse a hidden outer table | Tried first. Wrong answers fell only from 83 to 46, and it refused six statements that had been right. |
| Always send made-up names | Not tried. DuckDB's errors and `EXPLAIN` would show them, and the scan and the splitter would meet new forms in every statement. |
| Never take an alias in `HAVING` | It breaks `avg(n) AS n … HAVING n > 1`, which works today. PostgreSQL rejects a column that no group mentions, so the alias stays there. |
| Refuse each call that has no rule | Tried. Refusals rose from 314 to 788, with `count(*)` and `date + 1` among them. |
| List the tested signatures, and refuse the rest | The comparison already tries every overload that PostgreSQL has of a shared name, so a call with no rule is alike or is not PostgreSQL's. What escaped it were arguments that no overload describes: `t.*`, named ones, bare parameters, and nanoseconds. Each now has a rule or a refusal. |

**Numbers**, against PostgreSQL 15. The written statements are the tester's, and many are aimed at these bugs. PostgreSQL accepts 2,320 of the 2,618.

| Statements | Wrong before | After | Refused before | After |
| --- | --- | --- | --- | --- |
| Written, in Europe/Berlin | 83 | 5 | 308 | 299 |
| 1,000 generated with shared names | 40 | 0 | 244 | 102 |
| 9,009 runs with parameters | Not counted | 0 | | |

Of those five, two sort tied rows, one has a `LIMIT` with no order, and in one the comparer sorts arrays by their text. The fifth is an array of JSON, which is sent as one JSON value.
Another seed's 2,400 statements had no wrong answer, and 101 refusals. Columns with another name than PostgreSQL's fell from 97 statements to 13. Of the 102 refusals, 82 are `NATURAL` joins, which the generator now makes less often.

No comparison in those statements met a value of unknown type, but for a row before `IN (SELECT …)`, which now has its rule. So a comparison after `* REPLACE` and the like is not refused.

The generated statements have only integers, and are compared exactly. Elsewhere a `numeric` that is sent as a double may now differ by one part in 10^12, where it was 10^9.
One of over 100 digits may differ by one in 10^10, as 1.005 to the power of 100,000 does. At 10^14, the comparison fails for `exp`, `ln` and `log`. A double that is off in its 14th digit still passes.

**Wrong guesses.**

- The first resolver built a new node for each column. That dropped the mark which the scan keeps on a compared one, so the scan declined 42 of 64 statements in a test that lets it decline 32.
- `date(x)` is marked by its text, and a `)` before it was taken to mean an alias. `DISTINCT ON (…) date(ts)` showed otherwise.
- The tester's generator had shown differences with a constant as a key of `CUBE`. Both sides are at fault: DuckDB makes NULL of every equal constant, and PostgreSQL 15 does not sort by such a key. It is refused.
- The generator's one difference was PostgreSQL's: it does not make a subquery NULL in the total of a `ROLLUP`. The generator now leaves that out, and the list of differences has it.

**Cost.** A statement whose sources must be renamed is rewritten twice. No stored format changes, and servers need nothing new.
