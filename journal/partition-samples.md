# Checking a partition function against its producer

## The problem

A producer put key 42 in partition 10 of 16, by its remainder. The table said `murmur2`. A query for that key read no segment, and its answer was complete.
The store never sees a row, so the fact that it lacked was where the producer really puts a key.

## The rule

Keys prune only if samples from the producer have agreed with each of the table's schemes, present and former. Otherwise a query by keys reads every partition.
A key that comes with a segment must lead to that segment's partition.

Among eight schemes at 16 partitions, a wrong one passed a sample at most 13% of the time. Two normalizers of one hash agree on every positive hash, which is half of them, so 20 samples leave about one chance in a million.

## Options

| Option | Outcome |
| --- | --- |
| Refuse `keys` until there are samples | Lost. Engines filter by the key anyway, so reading everything is as right, and breaks no query. |
| Keep the samples in a setting | Lost. Keys are often customers' names, and settings go to every router, engine and export. Twenty long ones also pass a setting's 1,024 bytes. |
| A flag that a change of scheme clears | Lost. A table declared as `murmur2/8` over a `crc32` producer moves to a true `murmur2/16`, with samples. Its former scheme would then prune, and was never checked. |
| A list of the schemes that were checked | Chosen. No change of function or count can make it false, even one by a member of the previous release. So it can be set before an upgrade's routers restart, and pruning need never lapse. |
| Require a key with every segment | Lost. It would break every writer, and a growing segment has no row when it is added. |

Only the store adds to the list, so settings copied from another table are refused. An export carries it. When an import or a revert brings segments from a time when their scheme was unchecked,
the table loses its check, since the samples may have come from a mended producer.

Queries by `partitions` rested on the function too. After a change of count they read the numbers that agree modulo the counts' common divisor, which is true only of a function that takes a remainder. That now needs the checks as well.

Pinot works each segment's partition out from its rows, so its importer states `from_rows`. Samples that the importer computed itself would only have looked like evidence.

## A refusal was not enough

An independent test sent key 42 in partition 3 to a table that was checked as `modulo/16`. The change was refused, and a query for that key still read partition 10 alone.
A producer that has changed also fills growing segments, which no refusal keeps out. The store had seen the evidence and dropped it.

Three refusals carry such evidence: of a key, of a partition past the count, and of samples. The second is the likeliest, since it is what more partitions in a topic look like.
Each now removes `partition_checked` before the reply, in an import too. The cost is that a mistyped line makes queries read every partition until samples are given again.

The removal is an ordinary change, and not part of the refusal's fence. An import and a change with no id have no fence, and a fence waits for no router.
The first draft had two holes:

- It acted only on a table that was pruning. One with an unchecked former scheme kept its contradicted check, and pruned once the former was cleared.
- A revert across the removal put the check back. A revert now never checks a scheme that the table has unchecked.

A second test broke that rule, since it looked only at the table's present settings. If the range also dropped the table, or changed its function and cleared `partition_former`, nothing showed the doubt.
A revert now reads every setting that the table has had since the range began. The revert of a drop alone still brings the check back.

## What stays unchecked

- Samples that are not the producer's, or too alike. The keys 0 to 19 cannot tell `modulo/32` from `modulo/64`.
- A producer that changes its function later, and sends no keys. If it does send them, its growing segments are pruned wrongly until the first one that disagrees.
