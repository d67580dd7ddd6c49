# Four small expressions differed from PostgreSQL

**Found by** an independent, model-run tester.

**How it showed.** An array parameter `[0:1]={1,2}` lost its bounds. `'ſ' ~* 'S'` was true. `json_strip_nulls` wrote 1.50 as 1.5, and `to_json` an escape in capitals.

**Cause.** Lists have no bounds, RE2 folds more letters than PostgreSQL, and DuckDB writes JSON anew.

**Fix.** A pattern's letters are written out in their two cases. The others are refused where they could show, and so is a pattern from a column beside such a letter.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** The refusals. Such an array still works in `ANY`, `ALL` and `unnest`.
