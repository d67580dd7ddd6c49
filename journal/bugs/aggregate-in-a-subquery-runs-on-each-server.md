# An aggregate inside a subquery gave a row for each server

**Found by** an independent, model-run tester.

**How it showed.** A derived table such as `SELECT (SELECT name FROM users WHERE uid = max(e.id)) FROM events e` had three rows for one.

**Cause.** The aggregate groups the outer SELECT, but the splitter looked only at each SELECT's own items.

**Fix.** Servers run no FROM or WHERE that has an aggregate at any depth.

**Test.** `TestAnAggregateInASubqueryIsOfAllServersRows`.

**Cost.** Such a derived table fetches its rows.
