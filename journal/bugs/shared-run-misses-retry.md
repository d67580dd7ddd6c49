# A query that shared a run missed a retry that it would have had alone

Found by the project's own earlier runs, and reproduced by an independent, model-run test of refusals and shared runs. With the preferred replica
hung, a query of 1.8 s was refused beside a twin of 10 s, or of 100 ms. Alone it was complete.

**Cause.** A request is retried at a third of the run's timeout. That was the leader's, or twice the query's own if it led after a twin with a shorter
one.

**Fix.** The leader keeps the time left of each query that has less than the run, its own included, and the run retries by the least of those that
still wait (`Run.RetryWithin`). Having the joiner leave at a third of its time was rejected, since a crowd of slow queries would then stop sharing.

**Test.** `TestAQueryIsRetriedByItsOwnTimeoutWhateverItsTwinsIs` in `test/router`.

**Cost.** On the path of queries: one message between loops for each joiner with less time than its run.
