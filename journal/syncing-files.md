# Syncing files

**Problem.** A model, acting as a new user, published Parquet files with its own script. Three ordinary mistakes each gave `complete` answers that lacked rows.

| Mistake | Rows; true count | Now |
| --- | --- | --- |
| The tenant was only in the path | 0; 480 | Folders in a segment's name are columns. |
| The range came from the folder's date, and 1% of rows were late | 14,680; 14,828 | `sync` takes it from the file, and a server refuses one that is too narrow. |
| The time was in microseconds | 0; 14,828 | One function gives files and queries their ranges. |

Pruning needs only that this function never falls as the time rises. So an integer needs no unit for answers to be right, and none is guessed from its size.

## What a bound is a bound of

A load order has a range, but not the table's settings. And a `put` with the same content changes the range with no load.

| Option | Outcome |
| --- | --- |
| Send the settings with each load | Not built. A later change of the time column would leave every bound unchecked. |
| Check at query time | Only a second guard. A segment that is wrongly skipped reaches no server. |
| Put the column, unit, key and scheme in `content` | Chosen. Another meaning is other data, so the store has it loaded and checked, and swaps it in with the settings. It costs a reload. |

## Naming a file's bytes

| Option | Outcome |
| --- | --- |
| Size and time of last write | `cp -p` can keep both. |
| A hash of the footer | Two files can differ only in their pages. |
| SHA-256 on disk; the ETag in S3 | Chosen. A watcher hashes again only when the inode's change time moves, or is under 2 s old. |

## One change, or an import

An import is staged, and has no limit that matters. But it cannot change an existing table's columns in the version that has its data, nor empty a table. So a pass is one change, sent again while servers load.
Each pass writes its base into a setting, so `if_version` refuses the second of two that overlap, even if they name different files.

The Go client tried a failed load as long as a slow one. The store's 503 now has `problem` once every server of a segment has given a reason, and a pass stops on that.

One run on a shared 32-core machine, with a load average over 100: 20,000 files of 100 rows, four servers, two replicas.

| Step | Took |
| --- | --- |
| `up`, to one version with every file | 67 s |
| A new `sync` with nothing to do | 23 s, and 3 ms of CPU a file |
| Watching, with nothing to do | about a third of a core, and 230 MB |

Each footer is described by DuckDB, so that types are the servers' own. Remembering that by schema should save much of the 3 ms, and was not tried.

## Empty, or not mounted

Both list as an empty folder.

| Option | Outcome |
| --- | --- |
| Never empty a table | Deleted data would be served for ever. |
| Record whether the folder was on another device than its parent | Built first. It misses a bind mount, and a folder that is made again below an unmounted one. Kept for subfolders. |
| Record the folder's inode | Chosen for the table's own. Deleting files keeps it. Any other folder must have a file to show that it is meant. |

A walk is no snapshot either: it misses a file that moves to where it has been. So a walk counts only if it has every name that the one before had.

## Small tables

`replicas=all` could have been a number worked out from the fleet. But the balancer counts a server that is down and may return, so a new one would have stayed empty meanwhile. Its target is a set instead.
A pass gives it only to tables with no time, since those with one grow.

## Wrong guesses

- I took `min` and `max` for a scan. DuckDB answers them from the footer, so the first check of ranges compared a footer with itself. A test with a falsified footer found that. Loads now use a database with that optimizer off.
- To make a file with no statistics I used parquet-go's `SkipPageBounds`. DuckDB, reading that file directly, then found no row for a condition that its row met. By the writer's source, the page index is left with empty bounds.
  Servers do as DuckDB does, and it is a known issue. To close it, a load would have to rewrite the file.
- I expected `v=NULL` to be NULL, and `10%3A00` to be part of a timestamp. In DuckDB the first is text if its column is, and the second is judged before it is unescaped.
- By its source, minio-go's iterator ends a cancelled listing just as it does a whole one. The context is checked afterwards.
