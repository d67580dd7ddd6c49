# A router that waited for its folder ignored SIGTERM

**Found by** an independent, model-run test of the feed. The last release has it too.

**How it showed.** A router whose read of its floor hung at the start still ran 45 s after SIGTERM. It also accepted connections, and answered nothing on them.

**Cause.** `router.Run` called `New`, which listens, then [waits for the floor](slow-start-drops-floor.md), and takes no context.

**Fix.** `router.Run` returns once its context ends. The port is freed when the disk answers, or the process ends.

**Test.** `TestARouterThatWaitsForItsFolderCanBeStopped` in `router`.

**Still open.** Until the floor is read, the port answers nothing, not even `/healthz`. `TestARouterThatWaitsForItsFloorAnswersProbes` is expected to fail.

**Considered.** The feed could read its floor as it runs, as it does its checkpoint. But a restore asks a router for its floor, and would meanwhile be told that it has none.

**Cost.** None.
