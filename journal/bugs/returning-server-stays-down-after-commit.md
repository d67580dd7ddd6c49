# A server that returned as its last growing replica went stayed down

**Found by** an independent, model-run test of streams.

**How it showed.** A commit took a server's last growing replica within 250 ms of its return. It ran and logged nothing, and was still down after 45 s.

**Cause.** A lost wake-up. A returning server is marked up only once its growing replicas are weighed, and the tick that weighs them reviewed it again only if it still had some.

**Fix.** The amendment that puts a server off notes so in its session, and the next tick reviews whichever has that note.

**Test.** `TestAServerThatReturnsAsItsLastGrowingReplicaGoesIsMarkedUp`, which tries each moment of the window.

**Cost.** None.
