# A backup from a new member named no router

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `member replace`, a backup from the new machine listed no routers, though `status` did. A restore by the manual, with no `--routers`, then lost a change that a running router had.

**Cause.** The backup read only its own member's list, and routers had never dialled that address.

**Fix.** It merges the lists of every member in reach, as `status` does. `restore` and `recover` also ask the routers that the given folder knows.

**Tests.** `TestBackupNamesTheRoutersThatOnlyOtherMembersKnow` and `TestRecoverAsksTheRoutersThatItsFolderKnows`, in `test/member`. Tests that must recover from a disk
alone give `--no-roll-forward`, where it had been enough to name no router.

**Cost.** A backup waits for a silent member as long as `status` does.
