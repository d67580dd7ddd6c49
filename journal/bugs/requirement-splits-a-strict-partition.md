# A requirement bars the only server with all of a strict partition

**Found by** an independent, model-run test. The release 31564537 has it.

**How it shows.** A cold server has both segments of a partition, and two hot ones have one each. `require_tier=hot` needs no `force`, and queries then get `split_partition`.

**Cause.** `checkStranded` judges each segment alone.

**Still open.** No fix was tried. `TestARequirementLeavesAStrictPartitionAServerWithAllOfIt` shows it.
