# Commands acted on tables and settings from an old count

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** In a store of 400,000 segments, a second Pinot import straight after the first missed that a segment had been replaced,
so its rows counted twice. Two halves imported in turn were not joined, and `partition --table` used a function that had been changed.

**Cause.** `/v1/cluster` reuses its count of replicas for 20 times as long as the count took. It took the list of tables and their settings
from that count too, and gave them under the head's version.

**Fix.** Names, sizes and settings are read from the head. Only `unavailable` and `short` come from the count. The importer, `table list`
and `partition` also need a view with a quorum.

**Tests.** `TestTablesAndSettingsAreTheHeadsWhileACountRests`.

**Cost.** One pass over the tables, and not their segments, for each `/v1/cluster`.
