# A cancelled formula was remembered as one that fails

**Found by** `TestAVariantIsScannedOnceItComesAgain`, which failed three times in eight on busy cores. It was never released.

**How it showed.** A statement that had been scanned was left to DuckDB a moment later. The answer was right.

**Cause.** A server works out a small [formula](../wider-scan.md) within the request, and a router cancels a request once another replica has answered. The server then kept the failure for 10 s. This was inferred, and not traced; with the fix the test passed 25 times in 25.

**Fix.** A build that was cancelled is forgotten at once.

**Test.** That one, and `TestABuildThatWasCancelledIsTriedAgainAtOnce`.
