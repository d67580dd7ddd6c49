# What a SQL server can know of its files

**Problem.** A server answered from a copy with a flipped bit, and read a rotated stream as the old one. Each fix leaves a case open, for the reasons here.

## A copy that goes bad

| Option | Finding |
| --- | --- |
| Checksums on Parquet's pages | DuckDB 2.0.1 refused `WRITE_PAGE_CHECKSUM`, and none of its settings names one. |
| Encrypted Parquet, whose pages are authenticated | The embedded build writes it only under a setting that it calls unsafe. The last release could not read such copies. A scan took 932 ms for 84. |
| DuckDB's own format, whose blocks have checksums | A table of one row took 268 KiB, where a Parquet file takes under 1 KiB, and each worker would have to attach each file. It would close the gap, as a new stored format. Not built. |
| Hash each file for each request | SHA-256 of a file of 120 MB took 114 ms, and a sum over two thirds of its bytes 128 ms. A statement that reads one column of fifty would pay for all of them. |
| A CRC of each file for each request | 16 ms for that file, where a lookup took 6 ms. A `LIMIT 10` would read a whole table from its disk. |
| Hash after any write, and scrub. This came first, and stays. | A write through the file system is always seen. A disk that silently returns other bytes is found within a round, which is about a minute for each GB. |
| **Chosen:** have DuckDB log its reads, and check a CRC of just those blocks | The cost follows what a statement reads. We had wrongly assumed that DuckDB cannot say that. |

The least of 82 runs of a sum, on a busy machine, with about 3 ms of the test's own in each:

| Files | Unchecked | Checked |
| --- | --- | --- |
| One of 1,000 rows | 3.5 ms | 5.5 ms |
| 200 of those | 27 ms | 28 ms |
| One, with 48 MB of random numbers in that column | 18 ms | 31 ms |

The check reads the blocks a second time, nearly always from the kernel's cache. It misses only a wrong read that is evicted, and then read rightly, within one statement.

We first meant to give up no replica for `EIO`. A bad sector would then never be mended. To give one up is safe once a reload deletes nothing.

## A stream that is rotated

A bookmark protects each server that has read the old file. One that is given the segment later, or has lost its folder, sees a well-formed file under the right name.

| Option | Finding |
| --- | --- |
| **Added later:** a digest of the first row, kept by the store | A new stream has no row when its load is confirmed, so [the digest goes with progress](bugs/new-server-takes-a-rotated-stream.md). |
| The inode | It is there from the start, but need not be the same on two machines. |
| **Chosen:** each server copies its bookmark to the streams' folder | They all see that already. It fails where they can only read it. It stays, since it also shows a file that was cut short. |

No reader can see rows that are written and then cut off between two polls, if the file is left with the bytes that it had before.
