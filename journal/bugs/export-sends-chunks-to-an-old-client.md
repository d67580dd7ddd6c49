# An export was sent in chunks to a client of HTTP/1.0

**Found by** an independent, model-run tester.

**How it showed.** With a `?` in its URL, such a client's body was not JSON, and an export that broke off ended with an ordinary close.

**Cause.** That request is read by `net/http`, and its exchange was never told the protocol's version.

**Fix.** It is told.

**Test.** `TestAStreamThatIsNotCompleteIsAnErrorToACarelessClient`.
