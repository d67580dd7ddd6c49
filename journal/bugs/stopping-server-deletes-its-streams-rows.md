# A stopping server deleted the rows that it was still asked for

**Found by** an independent, model-run tester, in a rolling upgrade under queries.

**How it showed.** After SIGTERM, a SQL server failed a query of a stream, logged its copy as damaged and reported it lost. Another replica answered.

**Cause.** The signal ended each stream's follower, which removed its pieces. The server answers until routers have let it go.

**Fix.** The pieces stay, and the next start removes them, as after a crash.

**Test.** `TestAServerThatIsStoppingStillAnswersFromItsStreams`.

**Cost.** They take disk while the server is stopped.
