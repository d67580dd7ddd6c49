# One stuck router held up every writer without limit

**Found by** the project's own earlier runs.

**How it showed.** A router that stayed connected but applied nothing, with a blocked loop or transfers that kept failing, stopped every acknowledgement until an operator stopped it.

**Cause.** Only the writers' wait kept such a router from answering without their changes, so it could have no limit.

**Fix.** With [the lease](no-hold-after-one-way-cut.md), a router that writers pass by holds its queries. So they stop waiting for one that has for 30 s neither reached a version nor said that the log or a
checkpoint is arriving. That is how they treat one that is paused. A router that is only slow is still waited for, since the promise is that it reflects the change, and not only that it is never wrong.
So is one of an earlier release, which has no lease.

**Test.** `TestWritersWaitForASlowFollowerButNotForEverForAStuckOne` in `hub`.

**Cost.** A router that needs over 30 s to apply one delta is passed by too. It is holding its queries by then in any case.
