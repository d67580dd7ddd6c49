# A stopping gateway ran a statement and threw its answer away

**Found by** an independent, model-run tester.

**How it showed.** A driver got 57P01 and no row, after the whole time of its statement.

**Cause.** A session refused any message after SIGTERM. A driver sends a statement as five, and it runs at the third.

**Fix.** A session heeds the stop only after ReadyForQuery. What is still under way one `--statement-timeout` later is ended.

**Test.** `TestAStoppingGatewayFinishesAStatementOfSeveralMessages`.

**Cost.** A client that never sends Sync delays the stop by that timeout. A connection that is idle inside BEGIN is still closed at once.
