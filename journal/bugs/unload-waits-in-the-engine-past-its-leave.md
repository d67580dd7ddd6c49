# An unload waits in an engine past its leave

**Found by** a model that reviewed the code.

**How it shows.** An unload that a sidecar has sent waits inside its engine for over 2 s, and the stand-in is lost meanwhile. The last copy is deleted.

**Cause.** The sidecar checks the leave just before it sends the order, which carries no deadline.

**Not fixed.**

**Test.** `TestAnUnloadThatWaitsInTheEngineDeletesNothingOnceItsLeaveHasLapsed`, which is expected to fail. The leave is a fake.
