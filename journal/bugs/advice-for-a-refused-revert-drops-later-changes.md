# The advice for a refused revert dropped later changes to other tables

**Found by** an independent, model-run test of [the limit on a revert](revert-of-two-large-imports-exhausts-a-member.md).

**How it showed.** A revert of two imports of one table was refused. Its advice was to export the earlier version and import that with `--prune`. That dropped a segment that a writer had since added to another table.
The imports had only 260,000 segments each.

**Cause.** An export names every table. And the limit counted a name once for each switch that changed it, though a revert holds it once.

**Fix.** The refusal gives a read of each table that has such a switch, and of no other. It says that importing these also undoes what writers have changed in them since, and leaves the range's other changes in place.
The limit counts each name once.

**Tests.** `TestARefusedRevertAdvisesOnlyOnItsOwnTables` and `TestARevertOfSwitchesThatItCannotHoldIsRefused`.

**Cost.** The count holds up to a million names. Two imports under new names are still refused past 333,333 segments each, since three generations are listed.
