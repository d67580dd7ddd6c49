# The store at twenty million segments

**Problem.** On [220 machines](where-the-time-goes.md#the-second-table) a burst of 1,000 changes a second, of 20 ops each, reached 580. An import took 258 s, a member's restart 10 to 14 s, and 90 routers' start 43 s.
[The calm change](the-slowest-router.md) has its own entry.

## Method

One machine had one member of eight threads, 3,000 stubs, one router, the balancer and `lab fleet`'s writer, with 20 million segments in 5,000 tables.
The member was killed 7 s before the burst, so that it began on a backlog and on loads that no version recorded. A checkpoint fell in its midst.

The machine had a load average of 110 to 230 on 32 cores, and gave the leader 3 to 5 of them. So **trust the CPU for each change and the profiles, and not the rates.** Each row is one run.

## The burst

| From 30 s after the kill, in steps of about 10 s | Changes a second | The leader's CPU for each, ms |
| --- | --- | --- |
| Before, on a fleet that had had one burst | 987, 1,129, 937, 444, 388 | 4.1, 4.5, 4.6, 7.7, 8.2 |
| Now, on a new fleet | 1,037, 1,208, 913, 713, 434 | 3.0, 3.4, 4.2, 4.2, 6.3 |
| Before, on a fleet whose servers had all restarted, with an earlier burst's ledger | 832, 602, 368, 225, **38** | 5.5, 7.8, 14, 22, **120** |
| Now, on that fleet, one burst earlier | 669, 869, 697, 658, 672 | 6.4, 4.8, 6.1, 5.4, 5.5 |

Both builds slow down 30 s in, when grace periods end and servers begin to ask about 36,000 copies a second. In the last two steps of the second row the leader had only 2.7 to 3.0 cores.

So the collapse is gone, but **these runs do not show that the target is met.** At 4 to 6 ms a change, 1,000 a second need 4 to 6 such cores.

The fixes were not measured one by one. These were the causes:

| Cause | How we knew | Now |
| --- | --- | --- |
| The writer took the roster's lock once for each version that it published. Go's mutex lets a waiter past a busy holder only after a millisecond, and links' turns keep it busy. | In 31 s the writer spent 19.4 s publishing, on about 4.4 s of CPU. That is 0.77 ms a version, and with its appends it was 91% busy. | One hold takes about 50 such versions. |
| A copy that no version recorded, as every outage leaves, is unloaded only once all 20 million segments have been weighed. That took a hold of the lock for each. | The goroutine that answers servers was in that scan, and nothing was being unloaded. So the ledger only grew. | A *roll* lists the servers that vouch for all their copies, for 0.5 s or until any setback. A long pass reads that, with no lock. The ledger's revision does too. |
| Garbage was capped at 384 MiB, beside a heap of 2.5 GB with 7 million objects. | Marking was 29% of the leader, and nearly half of it fell on goroutines that had other work. | The cap is a twelfth of the machine's or container's memory, if that is more. Marking was 14%. The leader's peak is then higher: 5.3 GiB at worst, against 5.2 in a collapse. |
| Until a revision has passed over a new session, each order to load looks in the ledger, under the lock. That decoded two JSON records for each server. | Half of the CPU in links' and changes' turns | One record, and the three usual forms are read without reflection. It was then 44%, so the look-ups are most of it. |
| A group closed at 1 MiB, which is about 190 such changes. At the cluster's 186 ms for an append, that alone allows 1,020 a second. | Arithmetic | 4 MiB |
| Checkpoints came back to back: one is due every 70 MB of log, and takes 10 s. | 10% of the leader | A member rests twice as long as the last took, unless its log is full. |

A pass looks at the clock once in 256 segments, so after a pause it may use a roll that has run out. That allows no unload: each server on a roll is watched, and the round is void once any of their words ends.
A revision judges servers' statements from before its roll, so it comes to what it would have without the pause. Drains and retirements use no roll.

### Wrong guesses, and what is left

- **We expected allocation and pointers.** They cost CPU, but the limit was the lock. The heap's largest parts have no pointers.
- **Fixing the writer alone gained nothing** that we could see: 660 to 830 a second. The line moved to the turns, behind the scan.
- **The first roll made things worse,** at 310 to 350 a second. It lasted until the first of 3,000 words grew old, by a time that only the blocked goroutine renews. So it was taken again for every 256 segments.
- **One transaction for a large group** would save two rounds. But raft keeps 2,500 to 5,000 entries whatever their size, so an import would hold about 0.5 GB more. Not built.
- The scan of every segment still takes over a second of one core, and no unload is answered meanwhile.
- When every server restarted at the end of a burst, their heirs took half of the builder for minutes. Each edit is now worked out once, off the builder. We did not measure that again.

## Import

**The target of 75 s is missed.** The roofline is 36 s, for the one builder.

| Step | On the busy machine, before; now | Bound by |
| --- | --- | --- |
| Reading and checking the file | 47; 51 s | One goroutine that takes lines in order, at about 1.6 µs each: 32 s. The lab's generator needs over a core to keep up with it. Nothing may be sent before the last line has been checked. |
| The parts | About 220; 195 s | The leader's CPU, at about 25 µs a segment with no peak: 62 s on eight cores. The builder has 2.5 µs of that. |
| The switch | About 17 s in both | The builder reads every new segment twice, for the ledger and for retention's ages. Every writer waits meanwhile. It has since come to read tables on half of the cores, which we did not time. |

So eight cores allow about 110 s. On the cluster the parts took 217 s, with five cores idle. A part took 180 ms there, close to the 250 that halve the number in flight.
A job that has committed 256 parts with no other writer at work may now have 24 in flight, of up to 1 s. After 10 s with no small change, a group takes 2 MiB of them, where it took two.
A part's reports are also read in a dozen holds of the lock, where they took over 20,000. The first writer to arrive among such parts waits longer, once. With 12 stubs and 2.4 million segments, twelve such changes took 64 to 234 ms each, against 48 to 146 with no import.

## A member's restart

**The target of 2 s is missed.** The roofline is 1.3 s. A member read its checkpoint, then the log, and applied each delta in turn. It now reads both at once, and replays each table on a core of its own.

| On the busy machine; versions to replay | Seconds to load | Of which replaying |
| --- | --- | --- |
| Before: 6,400 after a burst; 29,000 within one | 5.8; 11.2 | |
| Now: 5,900 on a new fleet; 5,800 after a burst; 23,000 within one | 3.2; 4.8; 6.5 | 0.1; 0.1; 1.1 |

A further restart, just after a collapse of the earlier build, took 7.1 s. What is left is the one goroutine that reads the file: 1.2 s for the tables, behind a single zstd frame that takes about as long, and 1.5 s for the facts of a burst's ledger. Counting each server's replicas then takes 0.5 s.
Frames that give their lengths in skippable frames could be unpacked on several cores, and earlier builds could still read them. Not built.

## Routers that start together

**Not improved.** A router hands its checkpoint to three others only once it has all of it. So 90 routers take four rounds of 8.5 s, and the second seed starts 5 s late: 39 s by arithmetic, against the 43 that we saw.
More seeds save one round at most. Only passing bytes on as they arrive comes near the limit of 8.5 s. That needs a spool on a disk that may hang, or a second copy in memory, and a way out for those behind a slow router.
It matters only at a fleet's first start and after a restore, so we did not build it.

## At rest

A member's idle cost with 3,000 servers is unchanged, and **misses 0.15 of a core.** In a profile, 33% was system calls and 28% the scheduler's waking: each server's beat is a read, a write and a wake-up.
The product's own code has no peak. Fewer beats would slow the finding of a dead server, and lengthen the life of its word for a last copy. The profile of the heap did show [a leak](bugs/a-member-leaked-requests-for-the-members.md).
