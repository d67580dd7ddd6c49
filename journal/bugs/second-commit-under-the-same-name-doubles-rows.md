# A second commit was accepted once the first had kept the segment's name

**Found by** an independent, model-run record of clients' requests, in a random run. a98e576 has it too.

**How it showed.** One writer sealed a growing segment under its own name, and added its successor. A second writer's commit of the same segment then got 200.
The partition had two growing segments, and complete answers had 1,008 rows of a stream of 559.

**Cause.** Only the absence of the dropped name refused a second commit.

**Fix.** Without `force`, a `replace` that drops only sealed segments may not add a growing one to a partition that keeps another.

**Not chosen.** One growing segment a partition: a table with no partitions may take several streams.

**Test.** `second_commit.txt` among the scenarios of `internal/store/ops`. The tester's script passes.

**Cost.** Such a `replace` reads the table's growing segments. An ordinary commit does not.

**What is left.** A commit that is spelt as a `put` and an `add` says nothing of what it ends, so the store cannot tell it from a new stream. The manual's commit is a `replace`.
