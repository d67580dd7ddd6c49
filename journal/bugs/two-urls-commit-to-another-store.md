# With two URLs, a writer still committed to another store

**Found by** a model-run test of [the fix for reused addresses](writer-commits-to-another-store-at-a-members-address.md).

**How it showed.** Of two URLs, one was down and the other had become another store's. That store acknowledged `apply`. With three URLs and two down, `export` printed the stranger's placement.

**Cause.** The fix let half of the URLs decide a change, and any one decide a read, so as to keep such writers working. Both took silence for agreement.

**Fix.** Without a majority, the member that answers must list one of the silent URLs among its own store's members. A stranger does not. Only the cluster's view needs no such proof. That also lets a writer work that can reach only one of three.

**Test.** The last part of `TestAWriterPassesOverWhateverElseIsAtAMembersAddress`.

**Cost.** A client that knows its members by other names than they know each other, and reaches no more than half, must be given the identity or only the URLs that answer.
The script that showed [a late drain](refused-drain-commits-later.md) is such a client, with two URLs of which one is a stalled proxy. It must be given a third.
