# A stream that had moved to a new file claimed fresh progress

**Found by** an independent, model-run tester.

**How it showed.** A stream was committed to a new file while a gateway was cut off. That gateway's answers lacked 100 rows, with a progress seconds after they were written.

**Cause.** A poll that found the end of the old file took the present for its progress.

**Fix.** A replica's progress stands still while the store has released it. A server cannot know of a new file before it hears of the commit, so the manual has a producer that switches early rename the old one.

**Tests.** `TestProgressStopsOnceACommitHasEndedTheSegment`.

**Cost.** A router that has yet to hear of a commit or a move gives the progress as of that change.
