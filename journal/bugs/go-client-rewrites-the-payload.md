# The Go client and `tidemark query` respelt the payload

Found by an independent, model-run test of the clients and Go packages. The engine got it without its spaces and with `<`, `&` and `>` escaped, so a
signed payload failed, and one of 700 kB passed the limit of 1 MiB.

**Cause.** `json.Marshal` compacts a `RawMessage`, and escapes it for HTML. An encoder can be told not to escape, but it still compacts.

**Fix.** The client checks that the payload is one JSON value, and appends its bytes to the rest of the query.

**Test.** `TestAPayloadIsSentByteForByte` in `client`.

**Cost.** None.
