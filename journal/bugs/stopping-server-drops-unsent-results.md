# A stopping server dropped results that it had finished

Found by an independent, model-run test of the Go packages.

**How it showed.** A server's link to its router was slow, and 200 results of 60 kB waited for it. On SIGTERM the server exited after 0.4 s of its 30, and a third of the queries were incomplete.

**Cause.** It counted queued calls and the unsent parts of long results as work in hand, but not what waited in its connections' buffers.

**Fix.** A stopping server asks its event loop whether any connection has a backlog, and waits within `DrainTimeout`. A backlog counts only until the last deadline of that connection's requests,
so a paused router does not cost the whole timeout.

**Test.** `TestAStoppingServerSendsTheResultsThatItHasFinished`, in `dataserver`.

**Cost.** One comparison of times for each request.
