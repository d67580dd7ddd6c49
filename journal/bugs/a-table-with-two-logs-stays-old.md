# A table with two logs stays old

A folder with both logs was taken for Delta's, since UniForm writes Iceberg's after it. But a table that is converted to Iceberg in place keeps its `_delta_log`, which never moves again. Answers stayed old, with no mark.

UniForm says so in the table's properties. Without that word, such a folder is refused, and the table is behind. Each look at a Delta table lists one folder more for this.
