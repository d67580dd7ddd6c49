# A token's filters did not hold under a hybrid table's other names

**Found by** an independent, model-run tester.

**How it showed.** A token filtered two tables by name, and had `*` for the rest. Once they were joined as a hybrid table, that showed every tenant's rows.
So did each half, to a token that filtered only the hybrid table.

**Cause.** Rights went by the name in the statement, and three names share these rows.

**Fix.** `filterOf` (`gateway/rights.go`) gives a hybrid table the filters named for its halves too, and gives a half that only `*` covers its hybrid table's.
The catalog, the lookup of a name and `send` all use it, and `send` refuses a table that the token does not give.

**Test.** `TestAFilterHoldsUnderEachNameOfItsRows`.

**Cost.** One request may read both halves, so both filters apply to both. Halves with different filters show fewer rows together than apart.
