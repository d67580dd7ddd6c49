# A replaced machine counted in a comparison of logs

**Found by** an independent, model-run test of the operator's tools. a98e576 has it too. Of five members, A was cut off while E was replaced.
C, D and the new E acknowledged a change and went down. C returned with an old disk, and the old E's machine booted. A counted it as the fourth log, B and C took
A's word, and the store started without the change. With three members it took only a machine's snapshot, which has the old flags too. That was reproduced on real processes.

**Cause.** A comparison counted reports by name, from wherever the asking member believed that name to be.

**Fix.** The best log in a comparison says which seats have changed hands. A report counts for one of them only with the seat's id, or from its address.
The [first form of this rule](replacement-rule-stops-sound-restarts.md) was too wide. A waiting member reads raft's voters from etcd's
database and the log's later entries, and puts them in its report. A member checks another's comparison in the same way as its own.

The new machine takes part only once its seat is on a quorum of the other members. Any comparison that is large enough with the old machine has two of that quorum.
One of them has not forgotten, so the best logs have the seat. The rest hear only from those, so it is enough that those hold back.
A store that has never removed a voter reports none, and compares as before. Nothing stored has changed, so a replacement that a98e576 made is covered too.

**Not taken.** These were judged by argument.

| Option | Why not |
| --- | --- |
| A step of the seats for each replacement | A full store could not write it, and a98e576 keeps the address that it knows. It would not cover earlier replacements. |
| Saving addresses as they are applied | A member can hold the new seat in its log, and stop before it applies it. |
| Raft ids alone, which need no database | A replaced machine with an empty disk has none. |
| Refusing whenever members' addresses differ | One member's old flags would stop a restart. |

**Tests.** `TestAReplacedMachineIsNotAmongTheThreeLogsOfThree` and `TestAReplacedMachineIsNotAmongTheFourLogsOfFive` fail without the fix.
`TestALogsVotersAreThoseOfItsLastEntry`, `TestADamagedDatabaseGivesNoVotersAndNoPanic` and `TestAnEarlierReleasesComparisonCountsOnlyMembersThatHaveTheirSeats` check its parts.

**Limit.** A member of a98e576 that has a best log still starts on such a comparison. That ends with its upgrade.

**Cost.** Each wait begins by reading a few pages of the database. Once a store has removed a voter, an empty member that was itself added or replaced
counts only where `member` put it. Before, new flags were enough, though no page said so.
