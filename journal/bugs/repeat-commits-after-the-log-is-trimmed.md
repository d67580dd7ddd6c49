# A change that is repeated after its version has left the log commits again

**Found by** the project's own earlier runs. It is open.

**How it shows.** A segment is added with an `id`, and later dropped. Once the log has been trimmed past both, the same request adds it again.

**Cause.** Ids are kept in the log, which is as long as the manual promises to know them.

**Why it stays.** An id is any text, with no order or date. So a forgotten id and a new one are the same input, and to refuse both is to refuse every change.
Only keeping every id for ever tells them apart. At 16 bytes each and 1,000 changes a second, that is 1.4 GB a day, in every member and every backup. Any bound only moves the
limit, as `--log-keep` and `--log-keep-bytes` already do.

No cleverer record helps. A store of bounded size has fewer states than there are sets of ids, so two histories leave it in one state though only one of them used some id.
A change with that id must then commit in one and not in the other, on the same input. The store can only choose its error:

| Way | Why not |
| --- | --- |
| A filter that never forgets, such as a Bloom filter | It fills, and then refuses new ids. A writer that takes a false match for a repeat loses its change. |
| Remembering dropped names in place of ids | That is unbounded too, and the manual lets a name be added again. |
| Refusing an `id` that comes with no date or `if_version` | It refuses every plain writer that follows a98e576's manual. |
| Having the Go client date its requests | A program that sends its id again days later makes a new request, with a new date. |

**What a writer can do.** Give the change an `if_version`. One that is older than the log is refused with 409, so such a repeat never commits.

**Test.** `TestARepeatChangesNothingAfterItsVersionHasLeftTheLog`, which is expected to fail.
