# A table changes generation in one version

**Problem.** An import or a revert of over 8 MiB of ops was many versions, puts first and drops last. Swapping 100,000 segments for
100,000 others, 29 of 69 complete answers counted rows of both. An import that stopped left the table doubled, and its second run was
refused as a shrink. The manual admitted the first, which did not make the answers right.

## Options

Only the last was built. The others were set aside on the sizes given, not on runs.

| Option | Why not |
| --- | --- |
| One delta for the whole job | About 260 MB for 4 million segments, and as much again to undo it. Every later change waits until the slowest router has it. |
| Send the difference ahead, and merge it at the switch | The delta is small, but each router then does seconds of work within one version. |
| A generation stamp on each segment | Every query would filter by it, for the sake of a rare event. |
| Apply to the table, and show queries a frozen copy | Giving up then takes a revert as large as the job. |
| Hold the loads with a change's tickets, and list nothing until the end | Tickets are in the leader's memory, so an election loses all of it. |
| **A second table beside the first, which no reader is shown** | |

The second table is an ordinary one under a name that no writer can spell. So deltas, digests, checkpoints and followers of a few tables
needed one new thing: a delta may say that one of the two takes the other's segments. That copies a pointer, both to begin and to switch.

## Other writers

The sequencer repeats each change to a table on its next generation, in the same delta. The other way was to judge conflicts at the switch.
That is work in proportion to the job, inside the queue, and a table with steady writes might never switch.

One rule keeps this simple: a segment that both generations have is the same in both. A job therefore stages only other data, and makes its moves in
the table itself, where they change no answer. The roster then counts a staged replica only if the table lacks its id. Staged replicas are
audited, repaired and kept through an election like any others.

A table has one stage, and the job that began last owns it. With a queue instead, a dead job would block its table until it timed out.
A second run of the same work takes the stage as it is, and sends everything again. What is there already makes an empty delta and no load, so
resuming needs no record of progress. Only the parts that were in flight can load twice, and [those are bounded](bugs/interrupted-import-loads-too-many-twice.md): 118 of 5,000 segments in one run of the test.

## The log

Programs rebuild placements from `/v1/log`, and would silently go wrong on a new kind of line. So staging versions are empty there, and the switch
lists every `remove` and `put`. Its entry is a few bytes. A member keeps the two generations with the entry, and streams their difference.
After a restart it replays the staging entries instead, and if those are trimmed its log starts at the switch.

## What went wrong

- Parts were first 1 MiB of ops, six in flight. Other writers' replies wait until routers have those, over 1.5 s on a link of 1 MB/s by computation.
  Six of 256 KiB cured that, but made a large import slower, since each part costs a sync on every server that it touches. For 500,000 segments spread by chance over
  600 servers, the fleet made 236,000 syncs where it had made 63,000. There are now two of 768 KiB: the same bytes in flight, and 82,000 syncs.
- The first revert listed a switch's segments as it lists any version's. With 4 million on each side, the member was at 5.7 GB after four minutes, had
  sent nothing, and had stalled once. A switch that nothing else in the run builds on is now streamed twice, to judge it and to send it.
  A run with two switches of one table is still listed, [up to a limit](bugs/revert-of-two-large-imports-exhausts-a-member.md).
- The read budget charged by the bytes of entries, so a diff over a switch looked free. It is now charged for both generations.

## A change of replicas is not a change of data

A revert used to give way to any later change of a segment. One replica added by the balancer then kept the whole of a mistaken import, with exit 0.
Now a move counts against a revert only while the segment has the id that the revert would give it, which is when the revert itself is only a move.

## Not staged: one large change

`POST /v1/changes` of 60 MiB is still one delta, and holds up later changes. Its ops may move replicas, which a stage cannot hold. Two such changes to
one table must both succeed, where a stage has one owner. A writer with that much to add or swap should import it.

## Results

`go test ./test/store -run '^$' -bench Switch -benchtime 1x` has three members, two routers, four stubs and three replicas. It loads a table through an
election, swaps every segment, and reverts that, while a bystander adds a segment to another table every 20 ms. These runs shared 32 cores with builds,
at a load of 40 to 270, so the times show only that it works.

| 4 million, one run each | Swap; revert | Bystander's longest wait | Its p99 |
| --- | --- | --- | --- |
| As first built | 228 s; 503 | 9 s in the swap | |
| Servers ask about 16,384 releases a beat | Stopped by hand in the revert | 10 s in the swap, and over 60 in the revert, by a second writer's clock | |
| The sweep, and look-ups outside the lock | 297 s; 362 s | 4.9 s; 4.2 s | 2.0 s; 0.8 s |
| An empty stage is not compared | 224 s; 216 s | 0.7 s; 1.1 s | 0.4 s; 0.2 s |

In the last two runs no change of the bystander failed, and no router lagged a reply by over 0.4 s. In the first, members peaked near 1.4 GB.
A swap of 400,000 took 9 s as first built.

## Keeping out of other writers' way

Dumps of the leader's goroutines, taken whenever a change had waited 0.8 s, showed three causes, all under the roster's lock.

- **The switch released 12 million replicas.** They are now swept afterwards, 1,024 segments at a time, as are a dropped table's. Meanwhile a
  listing's digest counts too much, which at worst costs an audit. A sweep skips whatever a later version has listed again.
- **Servers then ask to unload each.** The first guess was that confirmations queued behind the questions, and capping those ended the 503. But each question
  took two look-ups by name, a quarter of the leader's CPU. A change takes the lock for each of its replicas, and could wait behind a thousand questions each time.
  The look-ups are now made outside it.
- **Beginning a stage compared the absent one before it with the whole table.** This was hidden until the others were gone.

Servers also took loads in order of arrival, so a put of one segment got 503 behind an import. An order now has an urgency: the fewer loads, the
higher, and none for large, staged or background changes. Two classes would have left a put behind a change of 256 segments. Taking turns among changes
would make equal ones all finish late. A load that has begun is not interrupted, and one that has failed still waits for a free loader.

**Left.** A server reads all its released replicas at each beat when none is due. `drop_table` still writes the whole table into its undo record, in the queue.
