# An Iceberg table that is made again stays old

Found by reading the code, before any release had it.

A table was dropped from its catalog and made again in the same folder. A watcher with no `--catalog` went on serving the old one, with no mark, until the new one's numbers had caught up.

The folder was checked for a second table only when its highest commit changed, and the new table begins at 0. Now the commits that the check reads are a part of the head's stamp.

`TestAWatcherSeesThatATableWasMadeAgainBelowItsHighestCommit` holds it. The fix costs one more walk of the listing in memory.
