# A revert brings back extra replicas past their budget

**Open.** Found by [a run of the audit](../auditing-dashboards.md), in which extra replicas were 8.6% of all, against 5%.

**How it shows.** Busy segments with extra replicas are dropped or replaced. The balancer spends the budget on others, and the drop is reverted. Both sets are listed until the balancer has removed the excess.

**Cause.** A revert puts a segment back on the servers that it had. Nothing records which replicas are extra, and the budget is a flag of the balancer, which the store never sees.

**Why it stays.** A revert could cut each segment down to its table's target. But it cannot tell an extra replica from one that a writer chose, or know which servers still have the data,
so it would no longer undo a change exactly, and could leave out the only copy. That is worse than some seconds over the budget.

**Test.** `TestARevertBringsBackNoExtraReplicasPastTheBudget`, in `internal/balance`, expects the excess. It also requires the balancer to be within its budget again after five rounds.
