# A router followed a store that had lost changes, after a restart or a trim

**Found by** independent, model-run tests of the router.

**How it showed.** A store came back from an old disk, and issued again versions that a router had served. The router rightly refused
to follow, and held the last copy of the lost changes. After a restart, or once the store's log was trimmed past its version, it fetched the
store's checkpoint, answered `complete` without those changes, and overwrote its own.

**Cause.** What the router had seen lasted only as long as the evidence. The floor had a version and no hash, so it guarded nothing once the store had passed
that number. A checkpoint from the router's own disk that the log contradicted was thrown away as foreign. After a trim, a fork looked like any long absence.

**Fix.** The floor is a position. With each proof, a member says how its log stands to it: continued, forked, restored since, not yet reached, or
past telling. A fork, or a head below the floor, marks the floor as *lost*, in its file too. From then on no proof counts and nothing is fetched,
until a member says "continued" or "restored". A starting router takes no proof from a member that cannot tell yet. A router with a lost floor tells
the members, so that writers do not wait for it and nobody is sent to it for a checkpoint. It goes stale, where it used to hold its queries for good.

Checking the hash as the copy passes the floor was the first idea. It fails for packed batches and excerpts, which skip hashes.

**Tests.** `TestARestartedFollowerFollowsNoOtherHistoryUntilARestore` and `TestATrimDoesNotMakeAFollowerForgetAnotherHistory` in `feed` failed before.
`TestAFollowerGoesOnOnceTheStoreHasItsHistoryBack` holds the way back.

**Cost.** The floor file has format 2; format 1 is still read. Each member reads the epoch and any new stints five times a second. Members of earlier releases say nothing of the floor, and
are treated as before.

A router that was not there to see the loss needed [one more step](router-away-through-a-trim-follows-another-history.md).
