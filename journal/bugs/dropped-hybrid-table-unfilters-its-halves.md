# A dropped hybrid table left its halves unfiltered

**Found by** a model that tested the real programs with psycopg and HTTP.

**How it showed.** A token had a filter on a hybrid table, and `*` with none. The hybrid table was dropped, as the manual advises for a change of both halves. The token then read every tenant's rows in each half. So it did before the first join.

**Cause.** Only a hybrid table's settings name its halves. The gateway took a table that does not exist for one that has none.

**Fix.** While a filtered table does not exist, `*` gives no table that has one of that filter's columns, unless it is filtered as narrowly. The refusal names the absent table.

We weighed three other rules. To remember former halves misses the time before the first join. To apply the filter to each such table would hide an unrelated table's rows in silence.
To refuse all that `*` gives would take every tenant's lookup tables away when one table is dropped. So a half with none of the filter's columns is given, as `*` says.

A second model showed that `*` also gives a history table once another has replaced it, and agreed that no promise is broken. That table shares no rows with the filtered one, like any copy of it, and the token grants it in so many words.
To hide every table with a filtered column would refuse what 31564537 documents. The manual now says so.

**Test.** `TestAFilterHoldsWhileItsHybridTableIsDropped`, and the end of `TestAFilterHoldsOnAGatewayThatFollowsOnlyAHalf`.

**Cost.** A token that filters an absent table must name the other tables that have its columns.
