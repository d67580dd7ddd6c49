# What names a lake's file, and what its log may reach

**The problem.** `sync` stores only a hash of each file of an Iceberg or Delta table, and a server finds that file in the log for itself. Three bugs came from what the hash held.
It lacked [when the file was added](bugs/a-file-that-was-added-again-kept-its-old-rows.md), and [where its path led](bugs/a-lakes-log-read-files-outside-its-table.md). It had [an optional statistic](bugs/a-checkpoint-with-other-statistics-stopped-sync.md).

**The rule.** Hash only what every commit and checkpoint must state, and all of that which decides the rows.

## Who checks a path

These were weighed by reasoning, and only the last was built.

| Option | Outcome |
| --- | --- |
| Only `sync` checks | Not enough. A server reads the newest commit first, and `write.metadata.path` there turns a path of a moved table back into an absolute one. `TestAnIcebergLogCannotClaimAnotherTablesLocation` has that log. |
| Trust Iceberg's `location` | The table's writer sets it. |
| Allow all of `--data` | That has the other tenants' tables. |
| Give servers the folders too, by a flag or a setting | A flag must be kept equal on every server. A table's first settings come in the same change as its first segments, which are loaded before that. |
| `sync` checks, and the hash says where each path leads | Chosen. Servers need nothing new. A place inside the table's folder is hashed from there on, so a table can still move. |

## What tells two addings apart

Iceberg's sequence number is always 0 in format 1, and is used again after a table is registered at an older commit. The id of the adding snapshot is random, and a rewritten manifest keeps it.
Delta's checkpoints do not keep the version that added a file, but they must keep its `modificationTime`.

## Hashes that 0.7 stored

Servers find a file by either hash, for good, since a history that `table swap` filled has no `sync`. Until the store has format 8, `sync` writes the former one.
After that each pass renames up to 10,000 segments, so that a table of any size fits the limit on a change.

To leave former hashes in place would have cost no loads. But a copy that 0.7 had made with rounded times or another column's values would have stayed for good. So each file is loaded once more, while its old copy answers.
