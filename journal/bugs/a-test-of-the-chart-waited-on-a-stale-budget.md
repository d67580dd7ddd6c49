# A test of the chart waited on a stale disruption budget

**Found by** a run of the whole suite on a very busy machine. The fault is the harness's.

**How it showed.** A rollout's next eviction was refused for the disruption budget until the test gave up.

**Cause, inferred and not reproduced.** An eviction lists its pod by name in the budget's `disruptedPods`. Kubernetes' controller takes the name off when it sees the pod terminating or gone, and otherwise after two minutes.
The harness binds no pod to a node, so an evicted one goes at once, and the StatefulSet makes another of the same name. A slow controller sees neither step. On a real node a pod terminates for as long as its process takes to stop.

**Fix.** The harness's kubelet takes a name off that list as it starts the new pod. That pod is not ready yet, so it still counts against the budget. The test's limits are unchanged, and it still checks that a second eviction is refused.

**Test.** `TestAStoreOutlivesUpgradesRollbacksAndLosses`. It was not seen to fail on demand.
