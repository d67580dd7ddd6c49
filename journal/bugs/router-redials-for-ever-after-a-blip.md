# After a short fault, a router closed every connection that it opened to a member

**Found by** an independent, model-run test of the feed. No release had it.

**How it showed.** Under TLS, at a round trip of 100 ms, the store stalled or lost packets for 3 s. One or two routers of eight then stayed stale on a sound store, and made 10 to 40 handshakes a second.

**Cause.** To avoid [a dead connection from the pool](new-connection-is-a-dead-one-from-the-pool.md), a session closed any that Go's transport called reused, and let it try again.
But the transport says that too of a new connection whose own request has stopped waiting (`tryPutIdleConn`), and hands it to the next request.
After one late dial, each retry got the dial of the one before, closed it, and left its own for the next. Each turn also restarted the timeout.

**Fix.** Sessions dial through a copy of the transport with `DisableKeepAlives`, which neither keeps connections nor hands them on, and leaves an upgrade's headers alone. The copy follows moved members as the original does.
`CloseIdleConnections` before each dial was weighed. While one member is down, it would empty a shared client's pool for all hosts several times a second.

**Test.** `TestAFollowerConnectsAfterADialThatEndsLate` in `feed`, and `TestAFollowingClientCanGiveEachRequestANewConnection` in `internal/netx/moved`.

**Cost.** The feed cannot copy a transport that an embedder has wrapped. Its sessions can take a dead idle connection, which costs 2 s, unless it turns off keep-alives as `Config.HTTPClient` says.
