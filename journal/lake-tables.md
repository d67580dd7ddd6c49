# Iceberg and Delta tables

A trial stopped because its tables could not get in. Such a table's log says which files count, which of their rows are deleted, and which stored column is which.
The scan and column bounds read servers' copies, so all of that has to be applied when a copy is made.

## How a server learns what to apply

A segment has three strings of 1,024 bytes, and the store was to gain no new op. Only the last option was built; the sizes of the others are estimates.

| Option | Why not, or why |
| --- | --- |
| Spell the columns and delete files in `content` and `uri` | Servers would need no log. But about 25 delete files or 100 mapped columns fill them, and ordinary tables have more. |
| Have `sync` write a description beside the data | It may have no right to write there. |
| Keep field ids in the table's schema, and in each copy | A rename would load nothing. But every reader of a copy would have to know of ids, and deletes would still need another way. |
| **`content` is a hash, and `uri` a commit. A server finds the file in the log.** | No limit, and the hash shows that it found what `sync` did. Each server that loads holds the table's list of files, until ten minutes after its last load. |

Commits expire while segments live on. So a server takes any commit at which the file has that hash: the one it read last, then the newest, then the one named, and last [the one that the table equals](bugs/a-table-that-is-behind-cannot-be-loaded.md).
The hash is also why a server may take the newest metadata file with no catalog's word, and so needs no token.

The hash takes in all the columns, so adding one loads the table again. To hash only those that a file has, `sync` would have to read every footer. It now opens a data file only if the log does not give its live rows.

## Which commit is current

Delta's log and Iceberg's `vN.metadata.json` are committed by making the file. With a catalog, a writer makes the file first and may then lose or die.
The first design took the highest number anyway, since to refuse such folders refuses everything that pyiceberg writes. That [served a commit that never was](bugs/an-iceberg-commit-that-never-was.md).
So a folder needs a catalog, a version hint, or the user's word in `--newest-metadata`. The doubts that a folder can show are refused even then: two files with that number, two tables, and two ways of numbering.

## What a commit costs

Manifests never change, so the reader keeps them and reads only new ones. Delta's commits are applied in turn. A pass compares only the names that a commit touched, or that the store's diff did.

| One file is added to a table of | 1,000 files | 100,000 files |
| --- | --- | --- |
| Reading an Iceberg commit | 1.9 ms, 4,642 allocations | 2.1 ms, 4,628 |
| Reading a Delta commit | 0.18 ms, 324 allocations | 0.15 ms, 323 |
| A watcher's whole CPU time for a Delta commit | 5.0 ms | 5.0 ms |
| The longest of ten waits from that commit to the store's version | 1.03 s | 1.02 s |
| The watcher's first pass, and its memory | 0.4 s, 122 MB | 7.9 s, 314 MB |

The first two rows are `BenchmarkACommitOfOneFile`. The others are `sync --watch` against one store member and three stub servers, so they leave out the loading of files. The machine was busy.

What still grows: each look lists the log's folder, and an Iceberg commit has its whole metadata file and manifest list. A delete that names no file walks the list of files in memory.

## Libraries

iceberg-go reads manifests, schemas and deletion vectors, Delta's too. Its `table` and `catalog/rest` packages are not imported, for their size: the metadata file is a small struct, and the catalog three requests.
DuckDB turns a Delta checkpoint's rows into JSON, so one piece of code applies commits and checkpoints.

## What the tests rest on

pyiceberg 0.11 and deltalake 1.5 make the changes and read the truth. Neither writes delete files, deletion vectors or mapped columns, so the tests' scripts do, and those readers check them.
pyiceberg cannot read equality deletes, and deltalake panics at the table that is mapped by id, so those rows are worked out from the specifications. Iceberg's format 3 is tested only as iceberg-go writes its manifests, and its vectors in a table of format 2.
SeaweedFS's REST catalog served one table by hand; the tests' catalog is a mock. No table from Spark, Flink or Trino was tried.

One wrong guess: that a table with no snapshot could be published with only its columns. The store makes a table with its first segment.
