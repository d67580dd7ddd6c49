# A drain believed another server's listing

**Found by** reading what [an earlier fix](drain-passes-a-server-that-does-not-answer.md) had left.

**How it showed.** A server with an orphan advertised an address at which another answered. The drain read that one's empty listing, and passed.

**Cause.** A listing did not say whose it was.

**Fix.** It has a `Tidemark-Server` header, with the store's identity and the server's name. A drain takes a listing with another, or with none, for no answer.
Only a server whose link shows an earlier release may leave it out.

**Test.** `TestADrainTakesNoOtherServersListingForItsOwn`.

**Cost.** One header.
