# A list of the names that changed

**The problem.** Two rules refuse sound writes for lack of one fact: whether a name had been in use, further back than the log reaches.
They judge [an import with an old base](bugs/retention-bars-a-slow-import.md) and [a shard's split](bugs/shard-split-by-puts-is-refused.md).

**Tried, and undone** (a4a6b8e6). In that design, each table has a bounded list of facts, with a 48-bit hash and the version of each name whose data changed. It says which versions it covers, so a miss is proof.
It also has the version of its last entry. If the table's own record is later, an earlier build or a restore came between, and the list starts afresh. So it needs no new format.

**How it failed.** It mended both refusals. But an independent, model-run tester found two wrong answers and one new refusal.

| What went wrong | Why | Test |
| --- | --- | --- |
| An import with an old base added a file that a prune had rebuilt into its day. | The wrong guess was that a line can be judged by its name. Rows move between names. | `TestAnImportAddsNoFileThatAPruneBeyondTheLogHasRead` |
| A second commit passed in a batch with a younger stream's commit. | The list had started afresh between the two streams' starts, and a miss was still taken for proof. | `TestASecondCommitIsRefusedInABatchWithAYoungerStreamsCommit` |
| A commit that also refreshed another stream's sealed segment got 400. | It has the ops of [a second commit that merges shards](bugs/second-commit-merges-shards.md). | |

It also failed `TestABaseOlderThanTheLogIsJudgedByWhenItsTablesDataLastChanged`. Refusals are the lesser fault, so both are open again. No release had the list.

**Options not taken.** These were reasoned, and not built.

| Option | Why it lost |
| --- | --- |
| Names share 65,536 facts, as dropped tables do | A file of 1,000 names would clash about 15 times with 1,000 drops. |
| One list for the store | A busy stream would push out a quiet table's names within hours. |
| List only losses | It would not show when a shard began, or that a name is a later add. |
| List a large import's names too | That takes the sequencer time in proportion to a table. |

**Cost.** By arithmetic, a name takes about 7 bytes, in pages of 16, and a version that changes data carries about 100 bytes more. A table keeps at most 131,072 names. Routers get none of it.
