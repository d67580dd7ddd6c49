# A day with two midnights lost its first hour

**Found by** an independent, model-run tester.

**How it showed.** In Havana, `date_trunc('day', ts) = '2024-11-03'` counted 48 rows of 50.

**Cause.** DuckDB's optimizer turns the comparison into a range, which begins at the second midnight. That rule cannot be turned off alone.

**Fix.** In a zone that has such a day between 1900 and 2100, the truncation is wrapped so that the rule does not match. Other zones keep the range, which skips rows unread.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** One question for each zone, once, and slower such conditions in those zones. DuckDB's dialect keeps DuckDB's answer.
