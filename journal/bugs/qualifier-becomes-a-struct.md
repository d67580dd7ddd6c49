# A source's qualifier was taken for a struct

**Found by** a model that wrote statements against the planner's rule for a table's own conditions.

**How it showed.** In a table `readings` with a struct column `main`, `WHERE main.readings.n > 1` tested that struct's field. DuckDB tests the table's `n`.
`unnamed_subquery.rank` did the same beside a struct of that name.

**Cause.** The planner drops a table's schema, and gives each subquery an alias. A name that used the old qualifier usually fails to bind. Here it found another meaning.

**Fix.** Such a name is refused if anything else in the statement is called as its first word is.

**Test.** `TestAConditionOnANamesakeIsNotTakenForAStreamsOwn`.

**Cost.** Those statements need an alias for the source.
