# A body that an engine left unread got a sound query rejected

**Found by** an independent, model-run test that followed up leads.

**How it showed.** An engine replied 503 without reading the request's body. The router's retry was then refused for good, with 422.

**Cause.** The engine read the old body as a request, and replied 400 to that. The sidecar took this for its reply to the retry.

**Fix.** That of [the second reply](engines-second-reply-answers-the-next-query.md): such a 400 lacks the retry's token, so it counts as a broken connection.

**Test.** The case "then refuses" of `TestAnEnginesSecondReplyIsNotTakenForTheNextRequests`.

**Cost.** None beyond that fix's.
