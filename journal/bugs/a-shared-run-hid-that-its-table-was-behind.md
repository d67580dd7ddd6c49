# Two kinds of answer did not say that their table was behind

**Found by** a model that tested the router's new field `behind` on real processes. Neither fault was in a release, and no row was wrong.

**How it showed.** 40 identical queries named a version from before a folder changed. The one that ran had no `behind`, and the 39 that shared its run had it.
The reverse is worse: once the table was mended, those who shared a run on the version that was stuck were told of no trouble.
Also, `tidemark query --plan` printed no `BEHIND` line when it happened to ask a gateway's router. A cluster of `tidemark-sql up` has no other.

**Cause.** A query that shared a run judged the table by the router's view as it joined. That is not the answer's version if one is named, or if the run was planned later.
And a gateway's router left the field out, since the gateway judges its statements' tables itself. But commands and other clients ask that router too.

**Fix.** A shared answer carries its run's snapshot. The exception for gateways is deleted. A gateway does not pass its router's `behind` on, so a tenant learns nothing new.

**Tests.** `TestQueriesThatShareARunAreToldOfTheirOwnVersionsTrouble`, and a route in `TestAWatcherPublishesOnlyOnAWritersWordAndSaysWhatItHasNot`. Both failed before the fix.

**Cost.** Each part of a statement is now judged in the router too. That is [about 0.3 µs](../seeing-trouble.md) for a watched table, and was not measured again.
