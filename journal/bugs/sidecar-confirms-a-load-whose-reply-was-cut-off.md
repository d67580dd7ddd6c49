# The sidecar confirmed a load whose reply was cut off

Found by an independent, model-run test of the sidecar.

**How it showed.** An engine on Python's `http.server` sent its headers, failed in the load, and hung up. The sidecar took the empty 200 for
success, a move got 200, and the only real copy was unloaded. Each listing showed the id lost, and each reload was confirmed at once.

**Cause.** The replies to `/load` and `/unload` were searched for a complaint, and faults of syntax were ignored. Nothing waited to see the id listed.

**Fix.** Those replies must be a whole JSON object. A replica is held only once a listing asked for after its load shows it. That wait is in
`Record`, which takes no loader's turn. It has a listing of its own, shared by all that wait: the watcher rests for up to 5 s, which is as long as a
change waits. A spare is checked in the same way before the stray that it stands in for is unloaded.

**Tests.** `TestAnOrderSucceedsOnlyWithAWholeObjectInReply` and `TestALoadThatNoListingShowsIsNotHeld`, in `internal/sidecar`.

**Cost.** Each load waits for a listing, and for a rest of up to 200 ms before it. During a backlog of loads, the engine may spend a third of one thread
on listings, or more if one takes over 100 ms. A new id takes two shared syncs of the catalog in place of one. An engine that replied to orders
with no body, against the manual, must send `{}`.
