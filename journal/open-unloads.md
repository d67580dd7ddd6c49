# An unload whose outcome is unknown

**The problem.** An engine took 25 s to unload, and its HTTP layer replied 503 after 2 s, as `http.TimeoutHandler` does. The sidecar took any status but 502 and 504 to mean that
the engine had stopped. A move back was confirmed on the dying copy, the other was unloaded, and none was left. A Go storage whose `Unload` returned an error had the same fault.

The sidecar made two guesses: that some statuses end the work, and that all work ends within a minute. The second fails too. On real processes, an unload of 80 s
behind a 504, with a move back at 64 s, also left no copy.

| Option | Result |
| --- | --- |
| Treat every status as 504 was | Loses the copy in the 80 s case, as does any longer wait to some longer unload. |
| Have engines run the orders for one id in turn | The sidecar cannot check it, and a request that waits in a proxy has not reached the engine. |
| Never load that id on that server again | Right, but one crash during an unload would bar its segments from the server for good. |
| Load the next copy under another id | Right however late the unload acts, with no wait and no trust in the engine. Chosen. |

The store's id stays as it is, and only the engine sees the *alias*. Engines already took ids that the store never issued, for spares. With this, the 25 s case is refused,
since its source has gone, and the 80 s case succeeds and keeps its copy.

**Cost.** One small record in `sidecar.db` for each id that ever had such an unload, kept for good. A copy whose unload got a plain 500 no longer counts again without its `uri`.
Aliases are lost with the sidecar's folder, and the last release does not read them. The segment is then loaded afresh under its own id, and the aliased copy is left in the engine.
The record of an open unload goes with the folder too. Only the engine then knows, so it must finish no load of an id that it is still unloading.
To alias every copy after a lost folder would strand them all at the next loss.

## Go storages

Queries reach these by the store's ids, so there is nowhere to put an alias. But a function that returns can state the fact: nil from `Unload` says that no earlier call is still at work.
The holder records a failed unload, and puts off orders for that id until one succeeds.

We first meant to repeat the unload whenever an order came. That would delete a last copy just when an operator lists it again to save it. So each repeat of a copy that the storage
still describes takes the store's word. That in turn left a replica stuck once it was listed there as offline, since the store never let a listed copy go. It now does, if the server
has reported that it cannot load it and another replica is confirmed. A growing replica has no such proof, and must be taken off that server for a grace period.

**Tests.** `TestAnUnloadThatEndsAtAnyLaterTimeTakesNoConfirmedCopy` in `internal/sidecar`, `TestAReplicaWhoseUnloadFailedIsNotConfirmedUntilOneSucceeds` in `client`, and
`TestACopyWhoseUnloadFailedIsLoadedAfreshUnlessItIsTheLast` in the roster.
