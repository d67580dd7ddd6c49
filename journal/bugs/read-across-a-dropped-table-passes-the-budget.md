# A read across the drop of a large table passed the member's budget

**Found by** the project's own notes on [the read budget](../read-budget.md), and then shown on real processes.

**How it showed.** A table of 2 million segments was imported and dropped, and 20 clients asked for each read below at once. The budget, of 256 MiB, let one run at a time, but that one took far more.

| Growth of the live heap, MiB | Before | After |
| --- | --- | --- |
| `/v1/log` | 437 | 10 |
| `/v1/diff` | 618 | 142 |
| `/v1/placement?version=` | 653 | 230 |

One run each, sampled every second or two after a collection. The other clients got 503 `busy` after 10 s, and the member stayed ready.

**Cause.** The entry's undo record lists the whole table, and every read decoded it whole.

**Fix.** Reads check the record, and then decode it one segment at a time. The status page and `/v1/segment` do the same. A refusal was not chosen, since no reader could have followed the log past that version.

**Tests.** `TestReadingTheDropOfATableDoesNotHoldTheTable`, and `TestScanningADeltaGivesWhatDecodingDoes` for the new reader.

**Cost.** A read decodes what an entry removed at least twice. The diff took 50 s where it had taken 118, and the earlier version 140 s where it had taken 100, on a busy machine.

**The earlier version itself** was still a whole snapshot, so the third row grew with the table. It was then given a page of names at a time, each undone from the head and then let go.
A read of one table, one segment or the servers undoes only what it wants. `TestReadingAVersionFromBeforeADropDoesNotHoldTheTable` holds it to a page.

| 2 million segments with a `content` and a `uri` | Growth of the live heap, MiB | Time, s |
| --- | --- | --- |
| The release before | 376 | 145 |
| In pages | 190 | 141 |

One run each, with a collection forced about every second, at a load average of about 200 on 32 cores. Both gave the same lines, though pages give them in another order.
A first version undid each page in one delta, which held its segments twice. By a cruder measure that grew by 312 MiB, against 372 for the release.
The time grew with the square of the segments changed, so [a sort on disk](../read-budget.md#one-pass-and-a-sort-on-disk) has replaced the pages.

**Still not bounded.** Writes still hold the table whole: the drop itself took the member from 0.4 GB to 1.2 GB. So do a revert of it, and the check of a change with an earlier `if_version`.
