# A hung listing kept a lost copy confirmed

**Found by** an independent, model-run tester.

**How it showed.** An engine lost its disk and its listing hung. It told dozens of queries that the id was missing, yet the last other copy was unloaded.

**Cause.** Any reply counted as health, and health as evidence.

**Fix.** A sidecar stops vouching once a listing fails, is 3 s late or 11 s old, or a query finds a held id missing. It stays up for routers.

**Tests.** `TestAnEngineWhoseListingHangsStandsInForNone`, `TestAnIDThatAQueryFindsMissingPutsTheListingInDoubt`.

**Cost.** No copy is given up for one on an engine whose listings always take over 11 s.
