# A dry run passed an import or a revert that was then refused

**Found by** an independent, model-run test of imports.

**How it showed.** `import --prune --dry-run` and `revert --dry-run` succeeded where the real run was refused for a sharp shrink, or for a setting that the table lacks.
An import from Pinot checks itself by a dry run, so it could commit its first settings and only then be refused.

**Cause.** Four checks were skipped in a dry run, so that it could always give its counts.

**Fix.** They are not skipped. The refusal has the table's size before and after, and a dry run with `force` gives all the counts.

**Test.** `TestADryRunIsRefusedForAShrinkOrASettingAsTheRealRunIs`.

**Cost.** A script that counts a sharp shrink with a dry run must add `force`.

## Last copies

Only the sequencer applied the last-copy rule and the rule for whole partitions, and it judges after loads, which a dry run must not order. So a dry run did not foresee those refusals.

It is rehearsed: the real run's code makes its changes, staged ones too, and they are judged on a private snapshot in which every running server confirms. A refusal there is the dry run's,
unless it only says that a writer has overtaken the change ([at first only `needs_force` was](revert-onto-dead-server-fails-after-its-switch.md)). Judging each line alone was not enough, since a switch
weighs all that it brings against all that goes. `TestADryRunForeseesARefusalOverALastCopy` shows it.

A dry run takes the member about as much memory and disk as the real one. A forced one is not rehearsed. [What the first rehearsal missed](dry-run-of-adding-import-hides-force.md) has the rest.
