# A folder's time with an offset is text

**Found by** an independent, model-run tester.

**How it shows.** Under `v=2024-03-01T10:00:00+02:00` or `v=infinity`, the column is text and compares as text. DuckDB makes it a time.

**Cause.** `typeOfText` knows only dates, and times with no zone or with `Z`.

**Fix.** Open, and not tried. A fix would change the type of a column in tables that are already synced.

**Test.** `TestAFolderWithAnOffsetOrInfinityIsATime`.

**Cost.** Filters and orders on such a column can differ from DuckDB's.
