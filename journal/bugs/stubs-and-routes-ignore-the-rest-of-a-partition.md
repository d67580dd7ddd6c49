# Stubs and routes ignored the rest of a strict partition

**Found by** a review of [the fix for other servers](strict-partition-read-in-part.md). An independent, model-run tester showed it.

**How it showed.** A stub had unloaded a partition's later segment, and still answered a cut-off router for the earlier one. A route gave its caller nothing to check.

**Cause.** The stub is an `Engine`, which must check a request's needs itself. Routes had no needs.

**Fix.** The stub checks them. A route lists them if it is sent `"needs":true`. Its caller must change to use them in any case, and to send them always could add megabytes to the routes of those that have not.

**Tests.** `TestAStubWithoutTheRestOfAPartitionAnswersForNoneOfIt`, `TestARouteNamesTheRestOfEachStrictPartition`.

**Cost.** Such a route's size follows that of its partitions.
