# Portals that were bound first passed the limit of open results

**Found by** an independent, model-run tester.

**How it showed.** One connection held 30 results of 40 MB, where 64 MiB is the limit.

**Cause.** Only Bind checked, when none had run.

**Fix.** A portal is checked again before it runs.

**Test.** `TestPortalsThatAreBoundFirstKeepToTheLimitOfOpenResults`.

**Cost.** None.
