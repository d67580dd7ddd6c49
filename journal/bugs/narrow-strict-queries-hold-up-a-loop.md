# Narrow queries on a large strict table held up other tables

**Found by** an independent, model-run test of [needs](strict-partition-read-in-part.md), before any release had them.

**How it showed.** Sixteen clients each asked for 8 segments of 200,000. Another table's median rose from 2 ms to between 33 and 41 ms.

**Cause.** Only matches counted toward a large query, so the loop itself listed every partition.

**Fix.** Needs count too, in planning and in sending. The other table's median was then 15 ms, in one run on a busy machine.

**Test.** `TestTheRestOfAStrictPartitionCountsTowardTheLimit`.

**Cost.** Such queries wait their turn with large ones. Each took 10 ms of a router's CPU, where it took 0.3 ms without needs. Listing and packing them has since fallen from 4.9 ms of CPU to between 2.0 and 2.8 (`BenchmarkNeeds` in `plan`), by sizing the list first and copying it in stretches. It still follows the partition, here and on the server. To end that, a request would have to carry a digest of the partition, and each server keep one for every version in use.
