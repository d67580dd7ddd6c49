# Damage on `ingest`'s disk was sealed as a value

**Found by** an independent, model-run tester.

**How it showed.** One flipped bit in a waiting piece turned `account-000500` into `account-100500`, in the sealed file and in answers.

**Cause.** The first checksum was taken after the pieces had been joined.

**Fix.** Each piece has a checksum in memory, which is checked after the join. If one differs, the sealer begins again from [the tape](../kafka-tape.md), whose records have checksums too.

**Test.** `TestNothingThatItsOwnDiskHasChangedIsSealed`.

**Cost.** Each piece is read twice more.
