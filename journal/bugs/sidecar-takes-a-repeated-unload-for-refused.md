# A sidecar took a repeated unload for one that was refused

**Found by** an independent, model-run test of the sidecar.

**How it showed.** A proxy before the engine restarted during a slow `/unload`. The segment was moved back, the doomed copy was confirmed with no load, and then no engine had it.

**Cause.** `net/http` sent the request again when its kept connection closed. That dial was refused, and only that error came back. The sidecar read it as an unload that never began.

**Fix.** Each unload has a connection of its own, on which `net/http` repeats nothing. Noting whether a request had been written would not do: a second one that succeeds hides a first that still runs.

**Test.** `TestAnUnloadWhoseConnectionBreaksIsNotTakenForRefused`.

**Cost.** One connection for each batch of unloads.
