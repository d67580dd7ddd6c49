# Segments of a former partition scheme were skipped

**Found by** independent, model-run tests of routers, of earlier leads, and of a record against the promises. Three bugs share this account.

| How it showed | Cause |
| --- | --- |
| After a change from or to `useRawBytes`, 8 of 20 keys skipped their older segment. | The key's text was handed to the former function, which reads another spelling. |
| After a change from `crc32`, an empty key read one of eight older segments. | An error from the former function was taken to mean that no segment has the key. It means that any may. |
| After `partition_count` was removed, a query for partition 11 read only partition 3. | Numbers were widened within the largest count, though with no count a segment may have any. |

**Fix.** Wherever a former scheme cannot place what was asked for, every partition is read.

**Tests.** `TestEveryPartitionIsReadIfAFormerSchemeCannotPlaceAKey` and `TestANamedPartitionIsReadAfterTheCountIsRemoved`.

**Cost.** Those queries are not pruned until `partition_former` is cleared.
