# A stopping router cut the answer of a client that pipelined

Found by an independent, model-run test of the clients and Go packages. A second request, sent before a long last answer had been read, ended that
answer in a reset.

**Cause.** The router closed the socket once the kernel had the output. With input unread, the kernel resets, and drops what it has not sent (RFC
9112, 9.6).

**Fix.** After a last reply the router ends only its output, and throws input away until the client closes or a second or two have passed.

**Test.** `TestALastReplyArrivesWholeThoughTheClientHasSentMore` in `internal/query/front`.

**Cost.** On the path of queries: two more system calls for a connection that closes after its reply. A stop can take up to 2 s longer.
