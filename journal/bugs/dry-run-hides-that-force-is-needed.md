# A dry run passed an import or a revert that was then refused

**Found by** an independent, model-run test of imports.

**How it showed.** `import --prune --dry-run` and `revert --dry-run` succeeded where the real run was refused for a sharp shrink, or for a setting that the table lacks.
An import from Pinot checks itself by a dry run, so it could commit its first settings and only then be refused.

**Cause.** Four checks were skipped in a dry run, so that it could always give its counts.

**Fix.** They are not skipped. The refusal has the table's size before and after, and a dry run with `force` gives all the counts.

**Test.** `TestADryRunIsRefusedForAShrinkOrASettingAsTheRealRunIs`.

**Cost.** A script that counts a sharp shrink with a dry run must add `force`.

**Still open.** Only the sequencer applies the last-copy rule, and the rules for partitions and boundaries. It judges after loads, which a dry run must not order. So a dry run
does not foresee those refusals: `TestADryRunForeseesARefusalOverALastCopy` in `test/known`.
