# The simulation held a lease to a retired server's copies

**Found by** 3 of 300 generated seeds.

**How it showed.** A server unloaded a copy before its lease had ended.

**Cause.** The check was wrong. One caller retired a stopped server, and another, told that the name was unknown, started it again. A retirement gives up its server's copies, [leased or not](../../docs/versions.md#for-operators), so the name returned with copies that no entry had.

**Fix.** The model no longer holds a lease to the copies that a server had before a retirement that the store acknowledged. Every other check still judges them.

**Test.** `TestALeaseKeepsNoCopyOfARetiredServerThatReturns`, in which the version stays whole on another server.
