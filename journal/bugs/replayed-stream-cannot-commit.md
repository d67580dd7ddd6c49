# A stream that is read again under a segment's old name cannot commit

**Found by** an independent, model-run test of [the fix that counts copies under former ids](commit-forgets-a-copy-under-a-former-id.md), which causes it. **It is open.**

**How it shows.** A growing segment is rewound by force, or its table is dropped and made again within the grace period. Its first commit under a new name gets 503, as does a move, until the replay catches up or a writer uses `force` once.

**Cause.** Servers keep the old copy, which reads on, and the store takes any growing copy of that name for a former one. Nothing records that it was given up.

**Why the fix stays.** Without it an unforced commit lost rows. This is a refusal, and one `force` ends it. The way out is to record in the log which changes were forced, which changes a format, and was not built.

**A second cost of that fix.** A commit whose successor keeps the name makes about three versions, since the old id goes into a server's label and out again.

**Test.** `TestARewoundStreamCommitsUnderANewName` is expected to fail.
