# DISTINCT ON kept one item of an unnested array

**Found by** an independent, model-run tester.

**How it showed.** `SELECT DISTINCT ON (author) author, unnest(tags) …` gave one of a post's two tags, and an older post's where the latest had none.

**Cause.** PostgreSQL chooses the rows first, unless it sorts by the call. DuckDB unnests first.

**Fix.** That is refused, with the advice to choose the rows in a subquery.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** The refusal.
