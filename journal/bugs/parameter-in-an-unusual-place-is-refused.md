# A parameter in an unusual place or form is refused

**Found by** model-run comparisons with 31564537 and PostgreSQL.

**How it showed.** These were refused until they were cast or written in ISO form: the date `2024 03 02`, a NULL `numeric` in `lag($1, 1, 12.5)`, and an untyped array in `x IN $2` beside `contains($1, x)`.

**Cause.** For the last, [DuckDB parses the two alike](contains-in-other-spellings-takes-text-for-a-list.md). The grammar of dates had no spaces. DuckDB casts the default of `lag` to the type of its first argument, and a NULL has one whole digit.

**Fix.** A date may have spaces. The NULL takes a type that holds the default. The statement is parsed again with the word `contains` changed, which shows the calls that were written, in place of a pattern on its text.

**Test.** `TestAParameterInAnUnusualPlaceOrFormIsAccepted`.

**Cost.** One more parse, for a doubtful value in a statement that has that word.
