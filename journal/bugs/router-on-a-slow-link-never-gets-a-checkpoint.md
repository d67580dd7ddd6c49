# A router on a slow link never got a checkpoint

**Found by** an independent, model-run test of the router.

**How it showed.** At 10 kB/s, each transfer of a 150 kB checkpoint failed as stalled after 5 s, while bytes were arriving, and began again.

**Cause.** The timer was reset between reads of 64 KiB. Go's reader of a chunked body returns only when the buffer is full or the chunk ends.

**Fix.** Each read asks for 2 KiB. Watching the socket itself would be exact, but the HTTP client is the embedder's. Under TLS a record of 16 KiB must still arrive within 5 s, which is about the least that keeps a session.

**Test.** `TestACheckpointThatKeepsArrivingIsNotTakenForStalled` in `feed`.

**Cost.** 32 times as many calls of `Read` in a transfer, from a buffer. It was not measured.
