# An answer took many times its limit

**Found by** an independent, model-run tester.

**How it showed.** 60 MB of control characters grew the gateway by 1.6 GB.

**Cause.** JSON has six bytes for each. The whole reply was built in a growing buffer, and then copied twice. The PostgreSQL port also encoded all rows into one buffer.

**Fix.** HTTP checks the values, and then encodes rows as it sends them. The PostgreSQL port keeps 32 MiB of encoded rows, and only checks the rest before it sends any. Lists are read an item at a time.

**Test.** `TestAnAnswerIsEncodedAsItIsSent` and `TestALargeResultIsSentWholeWithNoWholeCopy`.

**Cost.** On the PostgreSQL port, rows past 32 MiB are encoded twice, and one row is still encoded whole.
