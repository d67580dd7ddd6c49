# A new label and a new requirement both committed, and left a table unreadable

**Found by** an independent, model-run test of the store.

**How it showed.** One change moved a table's only server from zone north to south, and waited for a load. Meanwhile another set `require_zone=north`.
Both got 200, though in either serial order the second is refused. Queries then got `no_allowed_replica`.

**Cause.** A draft is kept while nothing that it rests on has changed. A relabelling rested on other tables only if one had a requirement when it was drafted.

**Fix.** Any change of a zone or tier rests on every table, so it is worked out again after any edit to one.

**Test.** `TestAVerdictDoesNotOutliveAChangeThatItDoesNotName`.

**Cost.** Such a change is nearly always worked out twice.
