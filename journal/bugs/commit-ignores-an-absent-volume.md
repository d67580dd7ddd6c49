# A commit did not wait for a copy on an absent volume

**Found by** an independent, model-run tester.

**How it showed.** A server restarted without its volume and loaded a stream anew. The stream was committed at the new copy's progress.

**Cause.** The goal left out the server's heirs, which say how far the first copy may have read.

**Fix.** It counts them. The simulation's checker no longer excuses the case.

**Tests.** `TestACommitWaitsForACopyWhoseProgressIsNotKnown`.

**Cost.** After a server has lost a growing copy, a commit or move of that segment waits until its stand-in has read up to the loss, or needs `force`.
