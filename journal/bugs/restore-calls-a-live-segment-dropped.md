# A restore advised dropping a segment that nobody had dropped

**Found by** an independent, model-run tester.

**How it showed.** One of a segment's servers had a new disk, and the other was down. The report named it under `dropped`, and following that would have unloaded the last copy.

**Cause.** That a server lacks a segment counted as its having given it up.

**Fix.** `dropped` takes a server that says `released`. The others go under `unfound`, with the advice to wait for the silent servers.

**Test.** `TestAnEmptyServerBesideASilentOneShowsNoDrop`.

**Cost.** One more list in the report.
