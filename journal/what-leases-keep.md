# What leases may keep

**Problem.** A [lease](named-versions.md) kept every table's old copies, for up to 65 minutes and with no bound on their size. One slow export, or anyone who may query, could fill the servers' disks.

**Rule.** A lease on all tables is granted only while its version is recent, and later ones are for the tables that are read. When leases keep over `--version-lease-bytes` on a server, the table that has most there loses its oldest versions.

## Which tables

| Option | Verdict |
| --- | --- |
| Always all, under the cap | One export keeps an hour of every table, until it has used up everyone's cap. |
| Always by table | A transaction does not say what it will read, so its second table would be gone after 20 s. And 150 tables would log 150 versions a minute. |
| **All for the first five minutes, and then by table** | Dashboards cost what they did. A long reader costs one more version a minute for each table. |

A long transaction may first read a table after its first lease. It still gets one if the log shows no change to that table, or only a recent one. A name that no version has gets none, or a reader could fill the record.

## Counting the disk

| Option | Verdict |
| --- | --- |
| Ask the servers | The holdings protocol has no sizes, and a sidecar does not know its engine's disk. |
| Put sizes in the ledger | Every cluster would pay for them, and a range would need one for each server. |
| A share of what a server lists | A small table that is refreshed often passes any share, in plain use. |
| **Read the log** | It has each segment as it was. A new leader reads it again, and holds no lock meanwhile. A copy that moves away and back counts until the lease ends. |

A copy counts only after the grace period. Until then it stays anyway, and its version could be leased again at once. A lease whose log has been trimmed cannot be counted, so it ends.
A writer need not give `bytes`. The stand-in of 100 bytes a row is a guess, so such a table's cap is only rough. The least size, 64 KiB, also bounds a server's leased copies at 262,144, near [the 200,000 that were timed](overload.md#the-end-of-a-long-lease).

To end the oldest lease would refuse every table's readers for one table's import, and also those whose later version that lease serves. So the lease stays, and gains a floor for that table.

## The end of a long lease

`BenchmarkTheEndOfALongLease` with 200,000 copies took 52 s of CPU, set-up included. A quarter went on sorting lists that then became one range. Without that it takes 26 s, in one run of each, side by side.

The rest still grew faster than the copies, since each list that is a range met every later entry: once to be weighed, and once to be revised. A range now looks up one entry of each version.
That took 18.7 s against 27.5, again side by side, and 3.0 against 3.2 with 40,000 copies. In 1,200 random histories, all 660,742 verdicts stayed the same.
Set-up is about 4 s of that. No step now has over a sixth but the collector: each of the four revisions decodes every entry up to three times. That runs beside the sequencer and without the roster's lock, so writes go on. The next revision waits four times as long as the last took.

## Telling the routers

A router used to trust its lease for five minutes. After `end-leases` it answered `incomplete`, which tells a client to try again. Now each reply has every lease, and a router in use asks once a second.
The first query on an old version after a lull waits up to 100 ms for that reply. A query that loses the race names its missing segments, and none is answered wrongly.

Two first tries were wrong, and the older scenarios showed both. The wait made a cut-off router refuse a version that it had a lease on. And leases by table made 156 versions where a test allows 140, so a grant now also ends those that are over.

## A hybrid table with a stream

A growing segment matches every time range, since a late row can have any time. So any query by time alone would read it, and is refused. One whose partition rules it out is answered.
To answer the rest, every engine would have to read a stream up to a given point. To leave the stream out would drop a matching segment.
