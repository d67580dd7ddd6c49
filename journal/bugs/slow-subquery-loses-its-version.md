# A slow subquery lost its version

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** A statement whose subquery took over 20 s ran three times and got `version_gone`, if any table changed meanwhile.

**Cause.** Each part asks the gateway's router for the version by its number, and a feed forgets a version 20 s after the next.

**Fix.** The gateway has the feed keep its view (`Feed.Keep`) while the statement runs.

**Test.** `TestAKeptVersionOutlivesTheRecentOnes`.

**Cost.** A lock at each end of a statement. The gateway held that view's memory already.
