# A long list of times with nanoseconds was refused

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** A `text[]` of 12,000 such times, cast to `timestamptz[]`, was refused after 9 s. 31564537 answered in 1.2 s, though it did not round.

**Cause.** Each item that rounds up became a sum, inside two casts and a call.

**Fix.** The microseconds are rounded in the text. Only a carry into the seconds still takes a sum, since it could reach a local time that comes twice.

**Test.** `TestALongListOfNanosecondTimesIsRounded`.

**Cost.** A long list in which most items carry is as slow as before.
