# The example broker counted a hybrid table's rows twice

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** With a history of views from 0 to 199, a live table from 100 to 299 and a boundary at 150, a complete answer counted 400
views of 300. The example also did not build where it stood.

**Cause.** It sent each server the query's range, and not the request's. It was a test's fixture, frozen at a release that had no hybrid
tables, and the manual offered it as the place to start.

**Fix.** The example is `examples/pageviews`, in the main module, and filters by each request's range. The fixture keeps only the file that
differs. Its test builds it over the example's other files, and checks by a hash that the whole is still the released program.

**Tests.** `TestTheExampleBrokerCountsAHybridTablesRowsOnce`.

**Limit.** `scatter.Do` cannot see which range a broker sends. One that was copied from the old example must take `Start` and `End` from the
request before it serves a hybrid table.

**Cost.** None.
