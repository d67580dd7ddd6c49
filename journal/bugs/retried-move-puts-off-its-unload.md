# A move that is retried puts off the unload that it waits for

**Found by** an independent, model-run tester.

**How it shows.** A Go server's `Unload` fails once, and the segment is then moved back to it. The change gets 503 until its writer rests for a grace period.

**Cause.** The copy must be unloaded before it is loaded again. Each refused attempt ends with a release, which starts its grace period again.

**Not fixed.** The holder could keep such a replica's due time, and the store allow its unload while a change wants it. That was not tried.

**Test.** `TestAMoveThatIsRetriedEndsAfterOneFailedUnload`, which is expected to fail.
