# Checking every answer from a stream

An answer from growing segments has every row up to its `progress`, perhaps later ones, and none twice. So no single
result is the right one, and `flights --stream` needed a check for a set of them.

**Bounds were rejected on paper.** A count must lie between the rows due and the rows sent. At 50,000 rows a second and
progress 100 ms old, that leaves about 5,000 rows of slack, in which a doubled row or a bad commit hides.

**Chosen: each result row names its last id from each partition.** A right answer reads a prefix of each partition, so those
ids fix a group's count and sums exactly. Running totals make the check a binary search, cheap enough for every answer of a
crowd. Raw top rows are walked against the full ranking. The cost is four more columns in each query.

| Planted | Caught |
| --- | --- |
| One row lost or doubled in a sealed segment, for each of six panels | Every time; each run repeats it |
| An engine that claims 40 ms more progress than it has | At version 3, before any commit |
| A sealed segment that overlaps its successor by 4 ids | At version 8, 4 rows over in 46,662 |

Killing all servers at once left queries refused for the outage, and no answer wrong.

**The engine keeps growing rows only in memory.** The stream is their durable copy, and the store has a restarted server load
them again, as it does after a lost disk. Progress is the time at which a poll began. Heartbeats in the stream would also work,
but would stop with the producer.

**A stall is a removed link to the stream's folder**, so the engine has no hook for tests.

**A wrong guess:** that no query would be refused once crowds shared runs. With a load average of 60 to 90 on 32 cores, one run
in 45 s had 204 queries unanswered, the first with 429 for a full server. A refused run refuses its whole crowd. The
dashboard now asks again after a 429, as a real one would, and prints how often.
