# A writer committed to another store at a member's address

**Found by** an independent, model-run test of the clients.

**How it showed.** One member of three died, and a member of another store took its address. `apply` was acknowledged by that store, and the writer's own never had the change.
A router at that address gave a 404, which was taken for the store's refusal.

**Cause.** Routers and servers name their store's identity. `client.Store` had none, and the store's interface took none.

**Fix.** A request names its store in `Tidemark-Identity`, and a member of another answers 421. The identity is `Store.Identity`, or the one in `cluster.json`. Without either, the client asks each URL
before its first request, and takes the store that most of them lead to. [A later fix](two-urls-commit-to-another-store.md) says what it does when fewer answer.
A reply that is final but is not the store's own refusal sends the client to the next URL, until most have given one.

**Tried.** Taking the first reply's identity is wrong just when the stranger is first. Asking every URL on each attempt tripled the dials during an outage, so the attempt's own member is asked first.

**Test.** `TestAWriterPassesOverWhateverElseIsAtAMembersAddress`.

**Cost.** Two more round trips before a client's first request.
A member of a98e576 ignores the header.
