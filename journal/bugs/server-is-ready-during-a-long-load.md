# A server is ready during a long load

**Found by** an independent, model-run tester.

**How it shows.** A restarted server needs over a minute for one load, such as a long stream's. It passes `/readyz` early, so a rolling restart can stop the last replica, and queries are refused.

**Cause.** Its wait is renewed only when a whole replica comes online, so a long load looks like one that hangs.

**Not fixed.** A load needs a way to say that it is advancing, which the test's storage must then use. That was not tried.

**Test.** `TestAServerCatchesUpForAsLongAsASoundLoadTakes`, which is expected to fail.
