# A refused twin took a running server's name

Found by an independent, model-run test of the sidecar.

**How it showed.** A second server was started by mistake under a running one's name. It was refused, and kept trying. When the store restarted it connected first, and the real server's
replicas went offline. That server was then the one refused, and its `/v1/status` said `ready`.

**Cause.** A member knows only its own live links, so after a restart it takes the first to come. So it does while the real server is suspended. A holder that had once been ready said so for ever.

**Fix.** The refusal names the other process's address. A holder that has never been up asks that address for `/v1/status` before each dial, and keeps away while a server of its name and store
answers there that it has been up. Two processes cannot both wait, since each would need the other to have been up. A server that is refused in favour of another address, and has no session, is not ready, and says why.

We did not have members keep a name for its listed address. A server that restarts at a new address would wait to be marked down, which never happens while the sequencer hears no server.

**What remains.** A twin that starts while the store is down has never been refused, and can still come first. So can one whose rival has a transport of its own, with no `/v1/status`.

**Tests.** `TestARefusedTwinLeavesTheNameToTheServerThatRuns` and `TestAServerThatHasLostItsNameSaysSo`, in `client`.

**Cost.** A refused server asks its rival about once a second. `/v1/status` has a new field, `registered`.
