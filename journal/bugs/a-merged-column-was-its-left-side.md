# A FULL JOIN's merged column was its left side

**Found by** an independent, model-run tester.

**How it showed.** After `FULL JOIN … USING (uid)`, a subquery with an item called `uid` read the left table's, and counted 0 for 7.

**Cause.** To get past the item, the name was given the first source that had it.

**Fix.** A merged column knows its sides, and is written as their `coalesce`.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`, and `TestSharedNamesMeanWhatTheyDoInPostgreSQL`.

**Cost.** None.
