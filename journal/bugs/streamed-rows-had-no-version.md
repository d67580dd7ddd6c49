# A streamed answer's first rows had no version

**Found by** [an independent, model-run check](../final-check-of-answers.md), in reading the code.

**How it showed.** A PostgreSQL driver asked for only the first rows of a long answer, as one with a row limit does. It got them with no notice of their version, so a gateway that was cut off would not have
warned that they were stale. `tidemark.version` and `tidemark.stale` were not updated either.

**Cause.** The notice has a count of segments, which a streamed answer knows only at its end. So all of the notice waited for that.

**Fix.** The first fetch has the notice without the count, and the last has it whole.

**Test.** `TestRowsOverTheLimitAreStreamedWholeOrEndInAnError`.

**Cost.** One more notice for a streamed answer that is fetched in steps.
