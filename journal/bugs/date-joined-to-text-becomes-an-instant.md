# A date that was joined to text became an instant

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** `tz >= $1 AND day = $1::date AND path = 'dt=' || $1` found no rows for an untyped `2024-07-03`.

**Cause.** [An earlier fix](instant-parameter-has-another-date-in-its-cast.md) made the parameter an instant everywhere, and DuckDB joins any type to text.

**Fix.** That rule leaves out a parameter that is an operand of `||`, `concat`, `concat_ws`, `format` or `printf`. Each of its places reads the text.

**Test.** `TestADateStaysAsItCameWhereItIsJoinedToText`.

**Cost.** If such a parameter has an offset, its cast gives [the date as written](instant-parameter-keeps-its-written-date.md).
