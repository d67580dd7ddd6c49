# A table's first scheme hid segments whose keys refute it

**Found by** an independent, model-run tester.

**How it showed.** A producer sent a key with each segment, and went from 4 partitions to 8 before the table had a scheme. True samples for 8 then hid the older segment: 7 rows for 17.

**Cause.** Keys that came before a scheme were thrown away.

**Fix.** The store must keep no key. So it records which usual schemes those keys refute: seven functions with no options, and counts up to 1,024. The first check of such a scheme needs `force`, or a `partition_former`.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** A fact of 896 bytes for each such table, until it is checked.

**Limit.** It tries 32 keys of each change, and [of each part of a staged import](staged-import-escapes-guards.md). For other schemes, the samples must hold for the earlier segments too.
