# A closed cursor went on streaming

**Found by** an independent, model-run tester.

**How it showed.** After `CLOSE`, a streamed answer held its stream for 30 s. A few previews used up a gateway's streams, and another tenant's export was refused.

**Cause.** Closing a portal overwrote its answer, so the step that stops unwanted streams found none to stop.

**Fix.** An answer is stopped where it is dropped. Every way to close a portal goes through there.

**Test.** `TestAStreamStopsHoweverItsCursorEnds`.

**Cost.** None.
