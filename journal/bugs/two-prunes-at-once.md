# Two prunes at once both committed the same day

**Found by** an independent, model-run tester.

**How it showed.** Two pruning imports with one base overlapped in time: 200 rows for 150. In turn, the second gets 409.

**Cause.** The rule was applied only to the head at the start of the upload.

**Fix.** A prune's changes rest on `premise.Imported`, and one that brings data ends as out of date if another import gives data to its tables. The job's name says that it prunes, so members need no new field.

**Test.** `TestTwoWritesAtOnceEndAsTheyWouldInSomeOrder`.

**Cost.** A large import that only drops segments also ends a prune that runs beside it.
