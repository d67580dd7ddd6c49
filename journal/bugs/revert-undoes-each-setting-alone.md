# A revert set back the settings that later data was read by

**Found by** four independent, model-run testers, in six ways.

**How it showed.**

- Day 2 changed a column's type, day 3 followed, and day 2 was reverted. Day 3 got day 1's columns, and a payment moved to another day.
- In a table of 152 columns the revert spliced two lists of them, and `SELECT *` had a made-up column.
- A revert gave a history its `x_sync_` settings back after a swap, and the next `sync` dropped the swapped day: 200 rows of 300.
- A revert of a history's first swap, or of a topic's first version, left a table with segments and no columns.
- A revert of a `sync` brought back its mark of loading, so every answer warned for good.

**Cause.** A setting was kept only if a writer had set it since. A writer that finds the columns right does not set them, and the columns are one text in several settings.

**Fix.** A table that keeps data from the range or after it keeps its `x_sql`, `x_sync_` and `x_kafka_` settings, and is named under `kept`. The columns are one value. A watcher's marks are never set back.
A large revert checks again for such data before its switch.

**Test.** `TestARevertKeepsTheSettingsThatLaterDataIsReadBy`.

**Cost.** A wrong load's column stays until the next `sync`, and [answers say so](rollback-keeps-a-bad-loads-types.md). A mistaken `x_kafka_` setting must be set back by hand once the topic has been sealed again.
