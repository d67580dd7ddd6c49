# Names in split SQL

## The problem

The splitter tried a rewritten query, and kept it if it bound with the same types. But DuckDB gives a lost name another meaning: an alias,
another table's column, or a keyword such as `user`. A model-run tester got several kinds of wrong answer so.
The generator had missed them all, since its two tables share one name.

`sqltest.Collide` joins three tables, and draws columns, aliases and keywords from one small pool. Each of its first six seeds failed before the fixes.

## Keywords of the session

`current_user` parses as a column, and only binding tells which it is.

| Option | Why not |
| --- | --- |
| Replace it everywhere, and refuse if anything has that name, as for `current_date` | It refuses every use of a column named `user`. |
| Replace it unless a table or alias has that name | It guesses. `unnest` of a struct makes columns too, and one statement can use a name both ways. |
| Define the client's values as macros | Servers would need them, and those of the last release would go on saying 'duckdb'. |

The planner hides DuckDB's function behind a temporary macro that needs an argument. Reading the name as a keyword is then an error that can be recognized.
If a statement gives that error, each place is tried alone, and those that give it get the client's value.
The macro is then dropped. Keeping it failed the statement as written, from which the answer's names come, and so misnamed two of 9,440 generated answers.
The statement is vetted before the first try, since binding can run a table function.

A wrong guess: that a subquery's `user` means an outer query's column. DuckDB prefers the keyword, so the gateway does too.

## Falling back

To fetch rows whenever a name is in doubt is simple, but a fetch of over 48 MiB is refused. That would have cost statements that are answered rightly.
So joins fall back only where the merged name is bare and a third source has it, a shared WITH query [is stored](bugs/with-query-breaks-ties-twice.md),
and nested floats [pass as text](bugs/distinct-changes-a-nested-negative-zero.md).
