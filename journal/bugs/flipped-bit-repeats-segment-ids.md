# One flipped bit made a member issue segment ids twice

**Found by** an independent, model-run test of the store. With one bit changed in the `ids` key of its database, a member passed as ready and,
once it led, issued ids again.

**Cause.** etcd's database has no checksums. The log's entries are hashed, but the count of ids was not. Worse, each member judges a transaction's
condition by its own database, so a comparison with the damaged value held on that member alone.

**Fix.** The count is written twice, to `ids` and `ids-copy`, in one transaction. If both have one revision, the higher counts, and the condition is
on that revision, which all members agree on. So the next reservation mends the damage. If the revisions differ, an older build wrote last or
a revision is what is damaged, and the value is compared.

**Not taken.** A checksum. It finds the fault, but then the member must stop serving, and a store of one member with it.

**Test.** `TestAFlippedBitInAMembersDatabaseRepeatsNoID` changes the bit in a real database file.

**Cost.** One more key in a write that is made once in 65,536 ids. The count is unguarded while an older build was the last to write it.
