# A Kafka topic as a table

## The problem

A trial as a new user needed four programs of the user's own to read Kafka: a consumer for each partition, a file system that all servers share,
a committer that wrote Parquet, and a job that moved a boundary. None recovered from a crash. Growing segments and `replace` already had the hard
part, a commit that loses no row and counts none twice. What was lacking was a source with offsets, and something to commit.

## Who reads the topic

| Option | Why it lost or won |
| --- | --- |
| One consumer appends to stream files | It needs a shared file system, and makes a second record of offsets, which a kill can leave apart from the first. |
| One consumer commits a small file each second | A version and an object for each partition and second, and then a compactor. The rows wait for a bucket, a load and a commit. |
| A replica seals its own rows | It saves one reading. But servers would write to the store and the bucket, and must choose who does. |
| **Each replica reads the partition, and `ingest` reads it once more to seal it** | Rows do not wait for `ingest`, which has no state. It costs one more consumer. |

A growing segment's `uri` has the topic's id, the offset, the number of partitions, the file of its columns, and what to do with a bad record. So its rows follow
from the `uri` and the log alone. Its name has a hash of all that. Any change of these *restarts* every growing segment at its own offset, in the version that changes
the table's columns. One rule thus serves for a new field, a new partition, a wider type and a new policy. The sealer never reads past a field that is no column.

The `uri` names no broker, or any writer to the store could send a server's password to a host of its choice. The price is one Kafka cluster for each Tidemark cluster.

## Fetches, and not a consumer

franz-go's consumer hands over records. A replica needs to know that it has reached the end, and a partition that ends in a marker or an aborted batch has no record to show that.
So each poll is one fetch, which the library decodes. The reply has the next offset, the last stable one and the high watermark, and the request names the topic by id.

The first sketch took progress from the last stable offset. That is wrong: a plain record that is acknowledged behind an open transaction cannot be read yet, and the progress would pass it.
Answers' progress goes by the high watermark. The store's, which only compares replicas, goes by the stable offset. Progress also stops while the topic has a partition that the table lacks.

## Bad records

Skipping by default turns a producer's mistake into missing rows. So a partition stops, and says so, until an operator widens the type or has bad records set aside.
A stopped replica tells the store that it is current. Otherwise the successor that cures it could not be shown to be as far along.

Every reader must find the same records bad. DuckDB used to refuse some values, such as 128 for a `TINYINT`, and its failure cannot be told for sure from a lack of memory. All checks are now in Go.

## Widening

At first no type widened by itself, since one stray `1.5` would round a column of ids. But JavaScript and Go write the price 10.0 as `10`, so tables stopped in plain use.
A `BIGINT` can become a `DOUBLE` only if none of its values, in any partition or sealed file, is past 2^53.

| Option | Why it lost or won |
| --- | --- |
| Read the sealed files | It costs as much as the table, and races with seals. |
| Widen to a `DECIMAL` | No scale holds both 19 whole digits and every double, and products overflow. |
| **The rule records that the column is *small*, and its readers refuse a larger integer** | The first such integer changes the rule, as a new field does. The column is then a `BIGINT` that takes no fraction. |

The `uri` says of each column whether it was declared, inferred or small, so a restart without `--types` and a revert both keep that. An inferred `DOUBLE` refuses an integer that it would round.

Nothing widens to `VARCHAR` by itself. One stray string would break every `sum` of the column, and a sealed time would have DuckDB's text and not its record's.
That holds for a `DATE` too, which takes a time of midnight.

### A second tester

Another model tried to break it on real processes, and did not. Three partitions took 1,320 records with 24 columns, each of which widened at a random record, with values at the edges: ±2^53, 2^64-1, 38 nines, `1e20`, `5.0` and quoted numbers.
Two `ingest`s ran at once. About every 2 s one of them, a server, the store or the gateway was killed. In two of three runs bad records were set aside, and a fraction raced with a large integer in three columns.

| Run | Kills | Answers compared value by value | Filtered counts compared | Wrong |
| --- | --- | --- | --- | --- |
| 1 | 35 | 54 | 48 | 0 |
| 2 | 39 | 64 | 61 | 0 |
| 3 | 33 | 137 | 133 | 0 |

Every record outside those races was there at the end. Three filtered counts were refused with DuckDB's conversion error, on 38 nines in a `DECIMAL(38,0)`.
A revert of a widening, with `ingest` dead, rounded nothing. Before the fraction was sealed, the partition stopped at it and said so. Afterwards, statements on that column were refused until `ingest` ran again.

## Stops and files that are left

A tombstone stops its partition on purpose: passing it would keep a row that its producer meant to delete. Its message used to advise `--types`, which cannot help. Only a value that its column refuses now gets that advice.

A kill between a file's upload and its commit leaves a file in no segment. Deleting such files was rejected, since a second `ingest` may be about to commit one, and a restore may list one again.
So each is named in the log before it is saved. A test on SeaweedFS kills `ingest` during an upload, and again between a stored upload and its reply. It then deletes Kafka's records and every server's disk.

## Speed

`go test ./internal/sql/server ./internal/sql/ingest -run '^$' -bench ATopic -cpu 1`: a million records of 160 bytes and 8 fields, in CPU time, with the fake broker in the same process.
The machine was very busy. The parts are from profiles of a replica, in µs a row.

| | Parse | Write a piece | Merge | Rows a CPU-second |
| --- | --- | --- | --- | --- |
| The path of stream files: texts, cast by DuckDB | 3.4 | 8.4 | 2.8 | 64,000 |
| Typed columns, written by Arrow's Parquet writer; large pieces merged once | 1.8 | 0.5 | 0.7 | 286,000 to 305,000 |

The changes were measured together, but each has its own column. I had guessed that parsing would be the most. It was DuckDB's reading of text that Go had just checked.
Stream files take the same path now. A sealer does 276,000 to 300,000, with its final file in zstd. What is left is mostly JSON, at about 0.2 µs a field.

A record was in an answer 62 ms after `kcat` had sent it, at the median of 200, and 144 ms at most, on a local cluster that sealed to S3.

## What failed

**A backlog never became a table.** With a million records in a partition, loads outlasted the store's wait. Each retry was a new change, with other ids, so servers began again every 5 s for ever.
No test of small topics showed it. A change now keeps its ops and id until it is refused for good, and sealers hold back the commits that would refuse it.

**Committing a backlog file by file** would be quadratic, since each successor must read to the end before its commit counts. A sealer commits when it reaches the end, with up to 64 files.
For a like reason, a replica that a commit has ended stops reading after 3 s, and not when its grace period ends.

## What is left

- No real broker was tried. [A later entry](kafka-tape.md) adds leader epochs, from Kafka's source.
- A new table's servers read the whole backlog before it appears, and again if a field first comes late in it.
- Rows are not pruned by Kafka's key, and files that no segment names are not deleted.
