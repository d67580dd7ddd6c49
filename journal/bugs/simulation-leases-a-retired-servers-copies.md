# The simulation held a lease to a retired server's copies

**Found by** 3 of 300 generated seeds.

**How it showed.** A server unloaded a copy before its lease had ended.

**Cause.** The check was wrong. One caller retired a stopped server, and another, told that the name was unknown, started it again. It returns with a new id, which no earlier version lists, so no query on the leased version can be sent to it. The check went by its name.

**Fix.** The model notes each server's id, and when routers last saw it. A lease binds a server until its id has gone. Every other check still judges its copies.
A first fix marked a server's copies when its retirement was acknowledged. That missed a retirement whose reply is lost, and copies with no rows, which one of the three seeds had.

**Tests.** `TestALeaseKeepsNoCopyOfARetiredServerThatReturns`, and `TestALeasedVersionDoesWithoutARetiredServerThatReturns`.
