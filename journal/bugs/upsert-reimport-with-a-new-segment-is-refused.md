# An upsert table could not be imported while its newest segment was unloaded

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** A segment was in the ideal state and not yet in the view, as after each commit. The import was refused, and the old placement went on
answering `complete` without it.

**Cause.** The store had begun to judge additions to strict partitions, and took a segment that its writer lists as offline for one put on the wrong servers.

**Fix.** A new segment with every replica set offline is left out when its partition is judged, in a change and at a switch. The rest of the partition is judged as before.

**Tests.** `TestAnUpsertTableTakesASegmentThatNoServerHasLoaded` and `TestASwitchMayAddAStrictSegmentThatItsWriterSetOffline`.

**Cost.** The partition is reported missing until the segment is online. A switch reads each partition that has no holder once more.
