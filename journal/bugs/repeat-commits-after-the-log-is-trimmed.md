# A change that is repeated after its version has left the log commits again

**Found by** the project's own earlier runs. It is open.

**How it shows.** A segment is added with an `id`, and later dropped. Once the log has been trimmed past both, the same request adds it again.

**Cause.** Ids are kept in the log, which is as long as the manual promises to know them.

**Why it stays.** An id is any text, with no order or date. So a forgotten id and a new one are the same input, and to refuse both is to refuse every change.
Only keeping every id for ever tells them apart. At 16 bytes each and 1,000 changes a second, that is 1.4 GB a day, in every member and every backup. Any bound only moves the
limit, as `--log-keep` and `--log-keep-bytes` already do.

**What a writer can do.** Give the change an `if_version`. One that is older than the log is refused with 409, so such a repeat never commits.

**Test.** `TestARepeatChangesNothingAfterItsVersionHasLeftTheLog`, which is expected to fail.
