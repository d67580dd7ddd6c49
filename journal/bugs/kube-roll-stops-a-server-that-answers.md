# kube-roll stopped a server that still answered

**Found by** a model that read the code, and then ran it against a mock of the API with real servers.

**How it showed.** One server was loading a lost replica again while the rollout had another stopped. It was deleted too, and about 65 queries were refused.

**Cause.** A pod that was not ready was taken to cost nothing. That holds for members, routers and gateways, but a data server answers while it catches up. And a deletion passes no disruption budget.

**Fix.** A pod with a running container is evicted, and only while the rest of its set is ready. A StatefulSet gets the old rule by an annotation, so one that says nothing is safe.
A flag would have stopped an older image from starting under the new chart.

**Test.** `TestAServerThatMayAnswerIsStoppedOnlyWhileAllTheOthersAreReady`.

**Cost.** If two servers run and stay unready, an update that would mend them waits until somebody deletes their pods. Each may have the last replica of what the other lacks.
