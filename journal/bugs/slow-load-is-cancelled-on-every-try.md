# A slow load was cancelled on every try of its change

**Found by** an independent, model-run reading of the fix for hung loads, and then shown by a test.

**How it showed.** A load took a minute, so its change timed out, and other loads waited for its turn. It was cancelled after 10 s. Each later try of the change met the same end.

**Cause.** A load's patience doubled with its failures, but the count ended with the order. A load that is cancelled as unwanted is not retried, so the next order began at 10 s again.

**Fix.** The holder counts each id's cancellations until it loads, for up to 4,096 ids.

**Test.** `TestASlowLoadEndsThoughItIsInTheWayBetweenItsWritersTries` in `client`.

**Cost.** A hung load that is ordered again and again holds its turn twice as long each time.
