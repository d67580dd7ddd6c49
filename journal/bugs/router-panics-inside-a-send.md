# A router panicked when it gave up a connection while it sent a large query

**Found by** an independent, model-run tester.

**How it showed.** After pauses of a server and of the router, the router exited with "slice bounds out of range".

**Cause.** `Pool.Send` closed an abandoned connection before it wrote the request. That failed another request of the same query, which began again and released the ids being sent.

**Fix.** The close is posted to the loop, so no receiver is called from inside `Send`.

**Test.** `TestNoReceiverIsCalledFromInsideSend`.

**Cost.** None.
