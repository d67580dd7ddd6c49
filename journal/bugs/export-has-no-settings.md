# An export lost the settings by which its tables are read

**Found by** a model's reading of the code, and then an independent, model-run test of the operator's tools.

**How it showed.** After `drop_table`, importing an earlier export brought back the segments in a table with no settings. Without `strict_groups`, a partition may be read from
several servers. If the table had been made again with another count of partitions, queries by key skipped the old segments and were complete. Without `end_slack`, a hybrid table's boundary
moved past rows that its history lacked.

**Cause.** An export held only segments.

**Fix.** Each line of a table has `settings`: its `policy`, its three partition settings, `end_slack`, `max_lag`, `require_zone` and `require_tier`, if it has any.
A requirement that no server meets is left out, as when a trial loads another fleet's export. An import that makes the table sets them in the
version that has the data. A table that exists keeps its own, and gains the file's schemes in `partition_former`. If the file has `strict_groups` or `end_slack` and the table does
not, the import needs `force`.

**Tests.** `TestAnExportBringsBackHowItsTablesMustBeRead` and `TestAnExportBringsBackWhatBindsATablesQueries`.

**Not chosen.** Exporting every setting. `retention` without the hybrid table that holds it back would drop rows. A backup has them
all. A line of its own for settings would have broken programs that take each line for a segment.

**Cost.** A member of the earlier release refuses a line with `settings`, and names the field. An export of a table with such settings is larger, and slower to import. At first only a table's first line had them, and an independent, model-run test noted that a filter which drops that line drops them in silence: `TestAnyLineOfAnExportBringsItsTablesSettings`.
