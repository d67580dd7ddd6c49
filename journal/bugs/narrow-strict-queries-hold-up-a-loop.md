# Narrow queries on a large strict table held up other tables

**Found by** an independent, model-run test of [needs](strict-partition-read-in-part.md), before any release had them.

**How it showed.** Sixteen clients each asked for 8 segments of 200,000. Another table's median rose from 2 ms to between 33 and 41 ms.

**Cause.** Only matches counted toward a large query, so the loop itself listed every partition.

**Fix.** Needs count too, in planning and in sending. The other table's median was then 15 ms, in one run on a busy machine.

**Test.** `TestTheRestOfAStrictPartitionCountsTowardTheLimit`.

**Cost.** Such queries wait their turn with large ones. Each still takes 10 ms of a router's CPU, where it took 0.3 ms without needs.
