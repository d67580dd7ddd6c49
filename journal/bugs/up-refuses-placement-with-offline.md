# `up --placement` refused a line with an offline replica

An independent, model-run test of imports found it. The file followed the last release's manual, and the refusal advised a `force` that `up` lacks.

**Cause.** An import switches a replica off only if the line says `switched_off`, since an old export lists loading replicas as offline too. `up` imports like any other caller.

**Fix.** `up` makes a new cluster of stubs, which has no loading replica to mistake, so it adds `switched_off` to each such line as it sends it. To force the import would also have passed the last-copy and boundary rules.
`TestANewClusterTakesAPlacementsOfflineReplicasAsSwitchedOff` shows it.

**Cost.** In a trial made from an old export, a replica that was loading is off, as it was in that release.
