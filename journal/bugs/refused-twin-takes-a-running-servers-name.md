# A refused twin took a running server's name

Found by an independent, model-run test of the sidecar.

**How it showed.** A second server was started by mistake under a running one's name. It was refused, and kept trying. When the store restarted it connected first, and the real server's
replicas went offline. That server was then the one refused, and its `/v1/status` said `ready`.

**Cause.** A member knows only its own live links, so after a restart it takes the first to come. So it does while the real server is suspended. A holder that had once been ready said so for ever.

**Fix.** The refusal names the other process's address. A holder that has never been up asks that address for `/v1/status` before each dial, and keeps away while a server of its name and store
answers there that it has been up. Two processes cannot both wait, since each would need the other to have been up. A server that is refused in favour of another address, and has no session, is not ready, and says why.

A twin that started while the store was down had never been refused, and could still come first. So a member that has just started keeps a live server's name for its listed address, until that server links or 4 s have
passed since the first dial of any. Servers try every member within 3 s. The refusal also sends the twin to ask the listed address, as above. The wait is bounded by time and not by
the server's being marked down, which never happens while the sequencer hears no server.

A server that was paused for longer still lost its name, since the twin took its silence for its end. But a paused process's port takes connections, whereas that of one which has ended is closed, and a dead machine takes none.
So a twin that has been refused also keeps away while that address takes a connection and does not answer. `TestAServerThatIsPausedAsTheStoreReturnsKeepsItsNameFromATwin`, in `client`, shows it.
To replace a hung server on purpose, end it, or start the new one again once the store has marked the old one down.

A server that is cut off from the twin as well, or is paused until its port's queue is full, still loses its name. Nothing tells it from one whose machine has gone.

**Tests.** `TestATwinThatStartsWhileTheStoreIsDownTakesNoRunningServersName` and `TestAServerThatMovedWhileTheStoreWasDownGetsItsName`, in the roster. `TestARefusedTwinLeavesTheNameToTheServerThatRuns` and `TestAServerThatHasLostItsNameSaysSo`, in `client`.

**Cost.** A server whose address changed while the store was down waits up to 4 s. A refused server asks its rival about once a second. `/v1/status` has a new field, `registered`.
