# The last check of the upgrade, the install and the signs of trouble

A model that had written none of the code followed the manual and the changelog, on real processes. The machine was busy, with load averages of 90 to 250 on 32 cores.
The scripts were throwaway, and are not kept.

## An upgrade from 0.6 under load

The cluster had three members, two routers, two gateways, three SQL servers, three sidecars with SQLite engines, a watching balancer and `sync --watch`.
Clients chose a node by `/readyz`, with `--drain-delay 2s`, and never tried a query again. Writers did, with `id` and `base`.

| Table | Changes | Each answer had to have |
| --- | --- | --- |
| Hybrid, on the sidecars | About three adds a second, and a handover after every fifth | The count and sum of its version, and the last acknowledged add |
| Synced, append-only | Two files every 7 s | Whole files with no gap or double, and no fewer at a later version |
| Synced, with a manifest | Rewritten every 9 s | The same 1,000 rows, over HTTP and in `psql` |
| Hybrid in SQL, with `handover=time`, a stream, and a live segment that repeats the history | 50 rows a second, and a commit every 3 s | No gap or double, and every row up to `progress` |

Each step of the changelog that applied was followed, through the conversion, the dialect, the finish, the stream's new file and the roll call. There was no S3 folder, no `group_size` and no TLS.

| | ad9564a7 | b3955b5b, with the fix below |
| --- | --- | --- |
| Leaders killed before the finish | 4 | 3 |
| Also | Five kills after the finish | Before the finish, every member and one node of each other kind went back to 0.6, and forward again. Four kills after it. |
| Answers | 18,108 | 21,620 |
| Failed, wrong | 0, 0 | 0, 0 |
| Slowest query, slowest change | 0.23 s, 1.09 s | 0.33 s, 0.98 s |

In each run a new leader led an old member for over 10 s, under a watching balancer. The old member answers `/peer/v1/allowance` with 404, which the leader ignores. No harm showed, and in the first run no log named it.
The load was too light for extra replicas, so this does not show that an allowance is used after an election.

Two things may surprise an operator. While its servers are old, a new gateway logs `incomplete answer … reason=rejected` for statements that then succeed: 51 lines in 22 s.
And while `sync` is old, answers often warn that a table is behind, since 0.6 marks a pass with no time.

The second run's script restarted a killed member before its port was free, so that member stayed down to the end. It started and caught up afterwards.

`test/stored` passed at ad9564a7, with seven stores' folders and two SQL servers'.

## `progress` is about the file, and not about `append`'s pipe

The first cluster ran on for 20 minutes after its upgrade, for 95,749 answers in all. None failed. But 66 lacked up to 11 rows that had gone into `append`'s pipe before their `progress`.
We first suspected the servers. A second check went by when each row could be read in the file, and found none lacking in 5,414 answers. The first check raised one alarm in that time.
Pausing `append` 50 times did not bring it back. Delaying each `fsync` by 200 ms did, with no server: the file's time was past a row in the pipe at 273 of 850 looks, by up to 17 rows. Every row arrived.

So while the disk is slow, rows wait in the pipe, and the next write or touch dates the file past them. That keeps the manual's promise, which is about the file, but a producer may expect more.
It is not changed. Syncing beside the loop would only narrow the gap, since any write dates the file while later rows may wait.

## A fresh clone

Both programs were installed from a clone of ad9564a7 into an empty folder, and run from another. These worked as printed: the README's demo and SQL example, every command of the trial page, and the archive of `deploy/release` with its demo.
Kafka was franz-go's fake broker on another port, and Pinot's controller was a mock with one segment.

The trial's cluster then got a Delta table, which showed in 2.1 s. Its leader and each server were killed in turn, while the table and the topic grew. All 46 answers were right, and at the end every record counted once.

## A tenant's own statements

Nothing leaked, and nobody cancelled another's statement.

- Strangers were another client with the same rows, another with other rows, and the same client with other rows. Each got the reply for an unknown id.
- A hidden table and one that does not exist leave the same record. A hybrid table's halves are not named.
- Two clients sent six identical statements, which shared runs. One cancelled all of its own, and the other's were answered rightly.
- A streamed answer that is cancelled breaks off with `cancelled`. Its record still says `streamed`, with the time of its first rows.

## `behind`

It was right for hybrid tables, merges, streamed answers, routes, named versions on both routers, and a watcher that was killed and started again. The command line of 0.6, and so its Go client, passes over the field.
A token that filters the table is not told the file's name, in `EXPLAIN` either. A router whose `--tables` lack the watcher's lease does not see it stop, as is known.

[Two faults were fixed](bugs/a-shared-run-hid-that-its-table-was-behind.md): queries that shared a run judged another version, and a gateway's router left the field out.

## A low disk

With `keep_free` above the disk's size, the leader had both of the alert's series, and so did the next leader 5 s after a kill. They go while the server is down, so the alert ends then.
A `keep_free` of `0`, `-5`, `10%`, `1e30` or a word stops the server, with a message. No disk was filled, and no Prometheus was run.
