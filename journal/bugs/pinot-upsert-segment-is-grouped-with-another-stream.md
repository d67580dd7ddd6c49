# An upsert segment was grouped with another stream

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** A one-row segment of stream 0 held only keys of partition 1, and got that number. The healthy table was refused as
`split_partition`, or one stream was read from two replicas.

**Cause.** The number came from the metadata if it had just one, and otherwise from the name, so one table mixed two numberings.

**Fix.** The name comes first, as in Pinot's `SegmentUtils`. If any segment's two numbers differ, no function or count is set. The count
goes too, since a table's second stream is numbered from 10,000. The cases were built from Pinot's source at 210c295. No Pinot was run.

**Tests.** `TestAnUpsertSegmentStaysWithItsStream`.

**Cost.** Such a table refuses `keys`.
