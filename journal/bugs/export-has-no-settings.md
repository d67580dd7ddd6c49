# An export lost its tables' policy and partition scheme

**Found by** a model's reading of the code, during an independent test of imports. The test below first showed it.

**How it showed.** After `drop_table`, importing an earlier export brought back the segments in a table with no settings. Without `strict_groups`, a partition may be read from
several servers. If the table had been made again with another count of partitions, queries by key skipped the old segments and were complete.

**Cause.** An export held only segments.

**Fix.** The first line of each table has `settings`: its `policy` and its three partition settings, if it has any. An import that makes the table sets them in the
version that has the data. A table that exists keeps its own, and gains the file's schemes in `partition_former`. If the file has `strict_groups` and the table does
not, the import needs `force`.

**Test.** `TestAnExportBringsBackHowItsTablesMustBeRead`.

**Not chosen.** Exporting every setting. Zones and tiers belong to one cluster, and `retention` without the hybrid table that holds it back would drop rows. A backup has them
all. A line of its own for settings would have broken programs that take each line for a segment.

**Cost.** A member of the earlier release refuses a line with `settings`, and names the field. A file cut down by hand keeps them only with that first line.
