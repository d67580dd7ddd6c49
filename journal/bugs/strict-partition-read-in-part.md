# A server that had lost part of a strict partition answered for the rest

**Found by** an independent, model-run tester.

**How it showed.** An engine with upserts lost the later of a partition's two segments. Complete answers for the earlier one's range then had a row
that had been replaced: for a second, or for as long as the router was cut off.

**Cause.** A request named only the segments in the query's range, so the server could not know that it lacked anything.

**Fix.** A request also has *needs*: the other segments of its partitions. A server that lacks one names every id as missing, and the router asks another.
`dataserver` asks its storage before and after the query. A sidecar asks its engine for a listing after the reply. Earlier servers skip the field.

**Not chosen.** Passing the needs on to the engine costs no listing, but every engine that exists would ignore them, and stay wrong.

**Tests.** `TestAStrictRequestNamesEverySegmentOfItsPartitionsOnce`, `TestAServerWithoutTheRestOfAPartitionAnswersForNoneOfIt`,
`TestAnEngineThatHasJustLostPartOfAPartitionAnswersForNoneOfIt`.

**Cost.** Only for queries that read part of a strict partition. Their planning and requests now follow the partition's size, and behind a sidecar they wait for
a listing, which those under way share. A `dataserver.Engine` must check the needs itself, as it does the ids.
With an engine that takes 0.1 s to list, the median query took 0.22 s. At 0.6 s it took 1.15 s, where it had taken 3 ms.
