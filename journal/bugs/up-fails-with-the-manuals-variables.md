# A local cluster did not start with the manual's variables set

Found by an independent, model-run test of the commands.

**How it showed.** With `TIDEMARK_STORES` set to a cluster's URLs, `tidemark up` exited, unable to read them as a number.

**Cause.** Every flag is filled from the variable of its name. For `up`, `lab bench` and `lab gen`, `--stores` and `--routers` are counts.

**Fix.** Those counts are not filled from a variable that holds URLs. A number there still counts.

**Test.** `TestAClustersURLsInTheEnvironmentAreNotTakenForCounts` in `cmd/tidemark`.

**Cost.** None.
