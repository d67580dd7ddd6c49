# A daily series took the earlier of two equal hours

**Found by** an independent, model-run tester.

**How it showed.** In New York, a daily series at 01:00 had 01:00-04 on 3 November 2024, where PostgreSQL has 01:00-05.

**Cause.** DuckDB's step keeps the offset that it had.

**Fix.** A series of days or months is refused if it meets such a time. Mending its values would also need another end, and the series as a list.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** The refusal, and such a series is worked out twice.
