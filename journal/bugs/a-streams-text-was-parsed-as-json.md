# A stream's committed text was parsed when its column became JSON

**Found by** an independent, model-run tester.

**How it showed.** The committed strings `"123"` and `"true"` read as a number and a boolean. The other way round, strings gained quotes.

**Cause.** `columns` took any new type, and DuckDB's cast parses text.

**Fix.** `columns` refuses that change once the table has a sealed segment. Servers cannot mend it, since many writers save a JSON column as plain text, which must be parsed. A JSON string that is read as text has no quotes.

**Test.** `TestACommittedColumnTakesNoTypeThatWouldMisreadIt`, `TestASealedValueReadsAsTextAsALaterRowWouldInEveryZone`.
