# Going back to an earlier release kept settings that its routers misread

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** By the changelog, a backup was restored with the old build while new routers ran. It rolled forward from one, to a placement with `end_slack`. The old router
ignored that setting, put a hybrid table's boundary an hour late, and answered `complete` with 301 rows of 321.

**Cause.** Members check a follower's edition, but a router handed its placement to any caller.

**Fix.** A request for a router's checkpoint states its edition. The router refuses one that would misread the placement, and takes a caller that states none for the first edition. The old
restore then names the router as not compared, and keeps to the backup. Routers of a98e576 do not refuse, so the steps for going back also give `--no-roll-forward`.

**Test.** `TestAFollowerHandsNobodyAPlacementThatTheyWouldMisread`, in `feed`.

**Cost.** a98e576 states no edition either. Where such settings are in use, its routers fetch from a member in place of a new router, and its `restore` does not roll forward from one.
