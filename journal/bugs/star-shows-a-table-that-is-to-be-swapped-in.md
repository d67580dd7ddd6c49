# `*` showed every tenant's rows of a table that was to be swapped in

**Found by** a model that read the manual's stated limits.

**How it showed.** A token had a filter on a hybrid table, and `"*": {}`. Each day's batch is a table of its own until `table swap`, and that token read all of it. So it did a former half.

**Cause.** Nothing ties such a table to the hybrid one, and an unknown table counted as unrelated.

**Fix.** While a token filters a hybrid table or a half, a table that only `*` gives is hidden if it would show more of that filter's columns.
To apply the filter instead would hide an unrelated table's rows in silence. To extend the rule to filters on plain tables would break tokens that can leak nothing this way.

**Test.** `TestAStarShowsNoOtherTenantsRowsOfATableThatMayBeSwappedIn`.

**Cost.** Such a token must name each unrelated table that has a filtered column, such as a list of tenants. A gateway with `--tables` asks the store which tables are hybrid in more cases.
