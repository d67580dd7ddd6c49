# `sync` published half a job that it could see

**Found by** an independent, model-run tester.

**How it showed.** With `_temporary` or `.hive-staging` in its own listing, `sync` exited with 0 and published 600 rows of an append from 400 to 800, and 800 of a merge of 400.

**Cause.** A job's marker held only a pass that took a file away.

**Fix.** It holds any pass that would add, change or drop a file below it. An append-only table still takes each file as it comes, and a manifest is its writer's own word.

**Test.** `TestNothingIsAddedBesideAJobsMarkerUnlessFilesOnlyCome`.

**Cost.** A dead job's marker now holds a first pass too, until it is removed. A writer that leaves no sign still needs a manifest.
