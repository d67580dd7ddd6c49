# Consuming segments of an unkeyed stream were pruned by key

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** A query by key was complete, and skipped three of four consuming segments that had its rows.

**Cause.** Pinot labels a consuming segment with its stream's partition before it has any row (`getPartitionMetadataFromTableConfig`), and
prunes only if the config says so (`SegmentPrunerFactory`). The importer took the label as fact. The cases were built from Pinot's source at
210c295. No Pinot was run.

**Fix.** An uncommitted segment keeps its number only if the config has a partition pruner, and every committed segment holds just its
stream's partition. That is known only at the view's end, so segments wait for it.

**Tests.** `TestAConsumingSegmentIsPrunedByKeyOnlyIfTheStreamIsKeyed`.

**Cost.** Other tables read every consuming segment, and those with upserts refuse `keys`. With metadata or a config, the view's segments
are held in memory.
