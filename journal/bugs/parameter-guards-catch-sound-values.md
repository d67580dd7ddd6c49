# The guards on parameters changed or refused sound values

**Found by** an independent, model-run tester, who compared the last release, this build and PostgreSQL. None was released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `coalesce($1::numeric, '1.5')` gave 2 for NULL, and `'12.5'` failed. | The quoted number took the NULL's type, `DECIMAL(1,0)`. | The NULL keeps three places. Beside a quoted number it is a bare `DECIMAL`. |
| `contains($1, name)` matched nothing for text in braces. | Its tree is that of `name IN $1`, so the text became a list. | The statement's text tells them apart. As with `len($1)`, the call is refused until it has a cast. |
| `name = (SELECT $1)` was refused for `{}`. | It binds as a list too. | It is text if a list would add a conversion between the two. |
| A time in `EST` or `CET` was refused. | All short zones were, since DuckDB misreads some. | Ten that both know have PostgreSQL's offsets. |
| So was a time in `Japan` or `EST5EDT`. | A name had to have a slash. | The tz database's other names are listed. |
| `coalesce(v, 3) < '3.4'` was false where `v` was a NULL that the driver sent as `numeric`, and sums overflowed. | That NULL had no type, so the result was an integer. | It has the type of `NULL::numeric`. |

**Test.** `TestPostgreSQLsProtocol`: `fractions`, `arrays` and `times`.

Untyped times in `VALUES` each took statements of their own: 250 took 19 s on a busy machine, and over 256 were refused. [Now a column is typed as one](time-through-a-call-loses-its-pm.md) (`each use`).

**Cost.** One more walk of each statement's tree.
