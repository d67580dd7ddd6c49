# A table that is behind cannot be loaded

A server looked for a segment's file at the log's newest commit, and at the one that added it. Once that had been cleaned up, only the newest was left.
If the newest was refused, or had changed the columns, a replaced server could load nothing. Queries were refused as incomplete, though the last good commit and all its files were still there.

`sync` already records that commit in the table's settings. A server that finds the file at neither of the others now asks the store for it.
