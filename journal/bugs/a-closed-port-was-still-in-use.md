# A test could not listen again on a port that it had just closed

**Found by** CI, in `TestAReusedAddressIsSentNoQuery`: `bind: address already in use`, once, on a port that the test's cluster had reserved.

**Cause.** The test closes a listener and opens another at once. Tests beside it start nodes, and a child holds a copy of every
socket from its fork to its exec. The closed listener therefore went on listening for that moment, which is milliseconds on a busy machine.
The lab's own probe of a port knew of this and took a lock against forks, but only against the lab's forks, and only for the probe.

**Fix.** `testkit.Listen` waits for the port. The stand-in engine, which also restarts in place, uses it too. The probe no longer listens: binding shows
as well that a port is free, so the lock is gone.

**The same mistake elsewhere.** Three other helpers picked a port, closed it, and counted on its staying free: members inside a test's process (from a
range that test processes shared with no lock), the stand-in engine, and two tests of the lab's shards. All now take an address from `testkit.Address`,
which claims it as local clusters do (`internal/netx/ports`). The audit still picks its few extra ports from `:0`, since it imports nothing of the project.

**Test.** `TestAnAddressCanBeListenedOnAgainWhileOtherTestsStartProcesses` fails at once without the wait.

**Cost.** None to the product.

A later run failed in the chart's tests, whose etcd found port 2380 taken on a random loopback subnet. What held it was not found. That etcd now takes claimed ports, and the subnet is named after one.
