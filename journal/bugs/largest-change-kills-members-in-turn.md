# A permitted change took each leader in turn past its memory

**Found by** an independent, model-run test of the store at its limits. One `replace` of 1.7 million segments, just under 64 MiB, took the
leader past the 2 GiB that the manual gives it. The client sent the change to the next leader, which died too, and the quorum was lost.

**Cause.** Room for a change was counted in the bytes of its body. What a member makes of a body depends on what it says: that change took
37 times its size, 64 MiB of `add` ops 24 times, and the same ops each in a new table over 67 times. Small changes had the same fault: 2,500 of
63 KB for a stuck server took an empty member to 1,850 MiB.

**Fix.** A body over 64 KiB is weighed before it is parsed or passed on (`ops.Weigh`): an op or a segment counts 1, a name in a list 1/4, a
table 3. Over 750,000 it gets 413, and an import does the job. Changes in hand share budgets by weight as well as by bytes, one for each class of
size, so a middling change still waits behind no large one. A small change is charged by its weight too.

The limit is set so that 64 MiB of ordinary lines, with times, a partition and three replicas, still fits: they weigh about 710,000.

Beside 2.2 million small segments, which took one member to 408 MiB, the heaviest permitted `replace` took it to 1,013 MiB, and the most new tables to 1,053.

**Tests.** `TestAChangeTooHeavyForAMembersMemoryIsRefusedAndChangesNothing` and `TestAChangeWeighsItsOpsSegmentsNamesAndTables`.

**Not taken.** Counting in the parser: a follower passes a large change on without parsing it, and room must be found before the parse, not after.

**Cost.** A change of over 600,000 bare segments is refused. Each body over 64 KiB is scanned once more on each member that it passes. A member
has about 110 changes of 64 KiB of ordinary ops in hand, where it had 1,600.

**Tried.** A small change was first charged eight times its body. That also charged white space, and failed `TestSmallChangesPastTheirBudgetAreRefusedUntilThereIsRoom`, which stands unchanged.
`TestManyOfTheLargestRequestsAtOnceFitAMemoryCap` sent changes that the new limit refuses unread. It sends the heaviest that are permitted, padded to the same length.
