# A time in lower case stalled a stream

**Found by** an independent, model-run tester.

**How it showed.** No replica read past `2024-03-08t10:00:00z`, which RFC 3339 allows.

**Cause.** Go's layouts take only `T` and `Z`.

**Fix.** The text is put in upper case first.

**Test.** `TestAStreamsValueIsKeptExactlyOrNotTaken`.

**Cost.** None.
