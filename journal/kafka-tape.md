# Keeping what `ingest` has read

## The problem

The manual says that unsealed rows outlast a loss in Kafka if a running `ingest` had read them. Testers broke that in four ways: a topic that was made again, one that was deleted, a new field while servers were away, and a second `ingest`.

The rows were in a sealer, which belongs to one growing segment and ends with it. A commit needs a successor that servers can load, which needs Kafka. So rows reached the table only by a side path of three fields and a special error, and each bug was a state that it missed.

## Options

Only the last was built. The others lost on paper.

| Option | Why it lost or won |
| --- | --- |
| A sealer always commits what it has, by force, and its successor is listed offline | Queries are refused from the loss until an operator comes. Rows that servers had, and a slower `ingest` lacked, leave answers with nobody's word. A sealer that stopped at a new field still has nothing past it. Of two `ingest`s, the one that had read less can win. |
| The same, with a successor that loads empty | Queries go on, but the other three faults stay. |
| Record the saved file in the table's settings | A table has 64 settings, and may have more partitions. The operator's word can still come before the record. |
| Wait a few seconds for other `ingest`s | It guesses. A bucket that is down outlasts any wait. |
| **Keep Kafka's replies on a tape, apart from any sealer, and name what was skipped in the `uri`** | Records, unlike rows, serve any later set of columns. Sealers can be ended at any time. Whoever replaces a growing segment seals the tape in the same change, and any other `ingest` can fill the gap later. |

A tape is a file with no name, and an index in memory. It forgets a reply once no growing segment, listed or proposed, and no gap has its offsets.

## What failed

The first tape lost rows. It had the client library read a stored reply from the offset that was wanted. The library then skipped the marker that ended an aborted transaction, and dropped the same producer's next, committed one.
Every test passed, and so did the testers' cases. A run with random faults and transactions lacked 51 rows of 16,537. A reply is now always read from where it was fetched, and then cut (`TestATapeReadFromAnyOffsetGivesWhatKafkaWould`).
Two more such runs then had every one of 44,711 records, and 350 answers had none wrong.

## An offset needs its epoch

A position has the leader epoch of the record before it. That comes from the batch's header, since a marker or an aborted record gives the client library no record. The tape compares epochs too, or it could serve the old log to a reader of the new.

No real broker is at hand. The tests' broker plays three things from Kafka's source (`Partition.scala` and `KafkaApis.scala`):

- `readRecords` answers a fetch that names its last epoch with where the logs part, whoever asks.
- `fetchOffsetForTimestamp` refuses the latest offset while a new leader's high watermark lags. A fetch has no such check.
- A throttled fetch gets no topics and no error.

## After an unclean election

A tester ran a broker whose logs can be cut, and found three faults. Each is in `bugs/`.

A second `ingest` that had read less noticed no election, and sealed the new log over the replaced records.

| Option | Why it lost or won |
| --- | --- |
| The first `ingest` adds them later, as it fills a gap | Their offsets are sealed under the same log by then, so the store refuses them. Nothing would record that they have been added. |
| **A sealer commits as soon as Kafka says that the logs part** | The successor's epoch stops every other reader, so the operator's word is needed. Servers load that successor with no rows. |

That is the first option above, for the one loss that some readers cannot see. Its faults do not apply: queries go on, and a longer tape is replayed into the successor.

A place that has gone back keeps the epoch that Kafka named, so a second election shows. Its gap says how far the old log was read, and a reader passes those records if their leader returns.
The new leader's epoch in the place would have shown that return too. But a clean election would then look unclean, if that epoch had no record.

## Cost

- `TMPDIR` holds each unsealed record twice. The second copy is as Kafka stored it, so often compressed.
- `BenchmarkASealerSavesATopic` gave 194,000 to 204,000 rows a CPU-second before, and 183,000 to 199,000 after, in three alternating runs on a busy machine.
- The `uri` gains `epoch`, `gap`, `rewinds` and `closed`, which 0.7 cannot read. Until format 8 the first two are left out, and a step that needs the others is refused.
- A rescue runs in the loop that renews the table's mark, so a long one lets that lapse.

## What is left

- A tape ends with its process. A sealer still saves its rows when it meets a loss, but a new `ingest` does not look for that file.
- A gap is remembered only until the partition's next one, and not for a partition that a new topic lacks.
- After two unclean elections, Kafka may name a later parting than the true one. Finding that needs every epoch of what is sealed. For the same reason, only the last epoch of a log that was left is known again when it returns.

**Three elections.** A place remembers only where it last left an epoch. A second reader, a model, found that this is too early once the table has read on in that epoch, and a third election cuts it again. `TestAThirdElectionRepeatsNoRecordOfTheFirstLeader` shows it.
