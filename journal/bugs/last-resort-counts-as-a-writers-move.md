# A last resort counted as a writer's move

**Found by** an independent, model-run test of the last-copy rule.

**How it showed.** A `server` op brought a laggard online. A revert of an earlier move of that growing segment then left it as `kept`, though no writer had touched it.

**Cause.** [Last resorts go in the writer's version](last-resort-comes-online-a-version-late.md), and a job took every edit there for the writer's.

**Fix.** A job passes over an edit of a growing segment that changes neither its description, its servers, nor which are switched off.

**Test.** `TestALastResortInAWritersVersionIsNoMove`.

**Cost.** A job compares the servers of each growing segment that a rival version edits.
