# An upgrade of the chart stops the last ready pod

**Found by** an independent, model-run tester.

**How it shows.** `helm upgrade` runs while a gateway, SQL server or router is down. It stops another, which may be the last that is ready.

**Cause.** Under `podManagementPolicy: Parallel`, Kubernetes' own rollout looks only at the pods that it has replaced.

**Not fixed.** Those sets need `OnDelete` and `kube-roll`, as the members have. That was not tried. The test reads the rendered chart, and runs no rollout.

**Test.** `TestNoSetIsRolledWithoutRegardToItsPodsThatAreDown`, which is expected to fail.
