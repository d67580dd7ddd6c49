# The environment overrode the cluster that was typed

**Found by** an independent, model-run test that followed the manual as a new user.

**How it showed.** With `TIDEMARK_STORES` exported, `table set --dir trial` and `balance --dir trial` dropped 8 of the real cluster's 10 segments.

**Cause.** Variables filled flags as if they had been typed, and `--dir` filled only what was still empty. So one command could use one cluster's store and another's routers.

**Fix.** If `--dir` or `--stores` is typed, the three variables that name a cluster are ignored. `TIDEMARK_DIR` beside either of the others is refused. If both flags are typed, the members must have the
folder's identity, and routers are those that they know.

**Test.** `TestACommandActsOnlyOnTheClusterThatWasTyped`.

**Cost.** A shell that exports both `TIDEMARK_DIR` and `TIDEMARK_STORES` must unset one.
