# Two servers of the DuckDB example read one query in two ways

**Found by** an independent, model-run reading of the example.

**How it showed.** `hash(x)` of -5 differed between a server whose segments had an INTEGER and one that had a BIGINT, so a HyperLogLog counted that value twice.
And in `SELECT price AS cost FROM t WHERE cost > 1`, a server whose segments lacked `cost` filtered by `price`, and the answer was complete.

**Cause.** Integers were widened only beside a larger one on the same server. DuckDB takes a name for an alias if no column has it.

**Fix.** Every integer but a UBIGINT is read as a BIGINT. A UBIGINT beside another integer is refused like any other mix, since DuckDB's HUGEINT has a third hash.
A server refuses a statement that uses an alias where a column of that name would come first, unless it has that column.

**Considered.** A macro in the place of `hash` would have left `bit_count` and the like to differ.

**Tests.** `TestAnIntegerHasOneHashWhateverItsSegmentsType` and `TestAnAliasDoesNotStandInForAColumnThatAServerLacks`.

**Limit.** A server sees only its own segments' types. An integer on one and a DOUBLE on another still hash apart, as do a struct's integers of two sizes.

**Cost.** A function that takes only an INTEGER needs a cast. An alias in `WHERE`, `QUALIFY` or another expression must be written out. Each query's syntax tree is decoded whole.

**Since replaced.** [The query now lists the columns](duckdb-reads-a-number-by-its-servers-type.md), which ended that limit.
