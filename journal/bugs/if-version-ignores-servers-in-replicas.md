# if_version ignored the servers that a move named

**Found by** an independent, model-run test of the store.

**How it showed.** A writer read a version, an operator drained an empty server, and the writer moved a segment's only replica there under `if_version`. It got 200, though
the manual promises 409 if a server that a change names has changed.

**Cause.** Only the `server`, `drain` and `retire_server` ops had a server among their subjects.

**Fix.** So do `add`, `put`, `replace`, `replicas`, `move` and `replica`, for each server that they name. What the store only observes of a server is still no change.
The audit's checker has the same rule.

**Test.** `TestIfVersionCoversTheServersThatASegmentsOpsName`.

**Cost.** More changes get 409. The balancer then plans again, and an import or a revert sends its part again. A guarded change that meets a rival indexes its servers too.
