# Long chains in the ledger of copies

## The problem

A *chain* is a run of versions in which each replaces something that the one before brought. A lease keeps its entries, and so does a burst.
The ledger's cost grew with the square of a chain's length, in five places:

1. Each copy read and sorted every entry of its name.
2. A copy that was written off did the same, to find its heirs.
3. A segment whose content came back, and so kept its id, had all its entries read at each link.
4. An entry that went handed its versions to every earlier entry of its name.
5. When copies went out of order, each list of successors took in most of the later ones.

Tracing was also recursive, and the rest between revisions grew with the ledger. A tester found the first and those two. The benchmark found the rest or confirmed them.

## Options

| Option | Result |
| --- | --- |
| Always weigh every list, the newest first | Not built. One `tidemark where` would read the whole ledger. |
| Recurse up to 256 links, then weigh all later lists, the newest first | Chosen. |
| Running sums of a name's replacements, and of a recurring segment's | Chosen, for 1 to 3. |
| Hand versions only to the nearest earlier entry | Not built. Release 0.7 would misread that, and a dead server's entry would still grow for ever. |
| Under a name with over 64 entries, let the oldest go first | Chosen, for 4. An entry with no copy left was always valid, so the format is the same. |
| Leave a list alone while another of its successors still leads to the same version | Chosen, for 5. With a bound on ranges, it took 800 entries of plain compactions from 1.1 GB of allocations to linear growth. |
| Bound only the work on lists that are ranges | Failed. With segments compacted in random groups, 2,000 entries took 3.8 s, in named lists on their way to becoming ranges. |
| Count all work on lists, and try again with the oldest quarter if that passes a budget | Chosen. The same 2,000 entries take 0.9 s. |
| Do not trace a table that is sound as a whole | Chosen; see "Past the limit". |
| Past a number of entries, end the oldest leases | Refused. It breaks the promise of a lease. |
| Past a number of entries, refuse changes that add any | Not built. Entries that a lease or a lost segment keeps would stop writers for as long. |

## Figures

`BenchmarkChains` on two threads, in ms of CPU time. The machine's load average was near 80, and each figure is from one or two runs.

| Chain | Work | Before, 2,000 entries | 2,000 | 20,000 | 200,000 |
| --- | --- | --- | --- | --- | --- |
| One name refreshed | A drain | 1,500 | 26 | 305 | 3,297 |
| | Unloads in four mixed waves | 3,132 | 101 | 1,421 | 18,234 |
| | A lost disk | 2,140 | 38 | 367 | 5,000 |
| Two contents in turn | A drain | 154 | 48 | 425 | Not run |
| | Unloads | 7,069 | 132 | 1,217 | Not run |
| | A lost disk | 6,682 | 73 | 635 | Not run |
| Compactions | A drain | 19 | 14 | 153 | 1,335 |
| | Unloads | 2,206 | 54 | 542 | 6,952 |
| | A lost disk | 49 | 24 | 328 | 5,510 |
| Compactions in random groups | A drain | 18 | 12 | 167 | 1,695 |
| | Unloads | 4,292 | 898 | 2,589 | 17,500 |
| | A lost disk | 256 | 33 | 340 | 4,048 |

Ten times the entries allocate 13 times the bytes at most. They take 3 to 17 times the CPU time, against a target of 12, and seven of the 21 steps miss it.
We suspect caches and the collector, and did not measure that.

On real processes, with one member:

| | Release 0.7 | Now |
| --- | --- | --- |
| 8,000 replacements a second for 170 s: the ledger's age at the end | 152 s, and rising | 51 s, after a peak of 64 |
| The member's peak | 4,237 MiB | 2,644 MiB |
| The ledger is empty after the load's end | Not measured | In 41 s |
| A store that 0.7 left with a chain of 238,000 | Dies at each start | Ready in 2 s, and its ledger is empty in 75 s |
| A store that 0.7 left with 1.2 million entries | Not measured | Ready in 4 s, and empty in 113 s, at a peak of 3.1 GiB |

Those runs were before sound tables went untraced.

At first the rest was short only after a revision that had edits. At a load average over 200, two runs then ended with ages of 156 and 73 s, though in the second, servers unloaded in time.
A revision had probably found only old answers from servers, and rested four times its long wall time. Now the rest is also short while an allowed unload is still on record. One run under a like load ended at 48 s and 2,180 MiB.

## Is it as safe?

The earlier tracing is the model in `plain_trace_test.go`. Verdicts and heirs must equal its own on random ledgers.
We also ran 1,200 random histories through both builds' revisions, once. Of 213,850 verdicts, six were stricter, and none was more lenient.

## Past the limit

We expected linear work to be enough. It is not, because the answers of a round are void after half a grace period.
Writers with no pause made 29,000 replacements a second at first, and 2.9 million entries in all. One trace then seems to have taken over 15 s: a server unloaded nothing in the 155 s after the load.

So a table whose segments are all sealed and confirmed, and whose entries lead to no other table, is no longer traced. After a like run that left 2.1 million entries, servers went on unloading.

## What is left

- **Nothing slows writers.** In both of those runs entries came faster than they went, and the member was killed at a cap of 6,000 MiB after the load had ended.
  The next thing to try is to pace changes at the sequencer's door once the ledger is large. That never stops a writer for good. It must first be measured against [the burst](burst.md), which leaves a million facts.
  `TestWritersAreSlowedAsLeavingCopiesPileUp` shows the lack of pacing, at 3,000 entries.
- A table with a growing or unconfirmed segment is still traced, at 7 to 16 µs an entry. So a chain of one or two million there cannot be unloaded.
- A drain weighs its server's entries while writers wait: about 3 s for 200,000.
- If an old copy of a name stays while two contents take turns, each change passes over its segment's entries. The benchmark could not make 200,000 such in five minutes.
- A server that dies just after it was allowed an unload keeps the rest short until its entry ends. With a large ledger, revisions then take most of a core.
- A dead server's copy of a crowded name gives way to heirs, which do not say that it was listed. If the server crashed within a minute of loading it, it then keeps that copy in doubt for a day.
  Release 0.7 did that only past 512 entries. See `TestADeadServersCopyOfACrowdedNameIsKnownToHaveBeenListed`.
