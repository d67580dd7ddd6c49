# A hidden row's list failed a tenant's statement

**Found by** an independent, model-run tester.

**How it showed.** One NULL in another tenant's vector made `list_cosine_similarity` fail.

**Cause.** DuckDB's filter selects rows, and leaves all rows' list items in one vector. Some functions and casts work on that whole vector.

**Fix.** Under a filter, `Filter.Fence` copies each column that holds a list at any depth, as `list_transform([c], lambda x: x)[1]`.
Transforming the column itself would miss lists in structs and maps. Materializing the rows would hold a whole share in memory.

**Test.** `TestNoExpressionIsWorkedOutOnAHiddenRow`. `TestAUsersConditionIsPlannedAfterTheFilter` fails without the fence's `LIMIT`.
It reads the plan, since neither a long `IN` nor a filter that can fail made a statement leak without it.

**Cost.** Such columns are copied, if a statement under a filter reads them. Servers apply the fence, so the fix holds once they are upgraded.
