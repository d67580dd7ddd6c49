# A sealed copy was unloaded for a growing successor with no rows

**Found by** an independent, model-run tester.

**How it showed.** A stream's commit was reverted. The sealed copy was unloaded, and its server drained, while the growing segment had read nothing.

**Cause.** Progress was asked for only if the leaving copy grew.

**Fix.** A growing successor of a sealed segment is recorded with the time of that version, and counts once it has read so far. Its own growing successors and the heirs inherit the time.

**Tests.** `TestASealedCopyStaysUntilItsGrowingSuccessorHasReadItsRows`, `TestASealedCopyHoldsItsStreamToItsRowsThroughLaterCommits`.

**Cost.** The sealed copy stays for as long as the stream is behind that time. One optional field.
