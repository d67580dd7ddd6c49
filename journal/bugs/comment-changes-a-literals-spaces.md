# An apostrophe in a comment changed a literal's spaces

**Found by** an independent, model-run tester.

**How it showed.** After `/* today's report */`, a name with U+3000 matched no row. One DuckDB does the same.

**Cause.** Before it parses, DuckDB makes wide spaces plain outside quotes. Its search for quotes knows neither block comments nor `\'`.

**Fix.** A statement with such a space is parsed without its block comments, and with `''` for `\'` (`syntax/tokens.go`).

**Test.** `TestALiteralKeepsItsWideSpaces`.

**Cost.** One search of each statement's text.
