# Routers and servers lost the store once its first members had all gone

**Found by** an independent, model-run test of the operator's tools. Two members of three were replaced by the manual, which asks only that `--stores`
be updated before a node's next start. When the third stopped, the router went stale and the server was marked down, beside a working quorum.

**Cause.** A node dialled only the URLs that it was started with. A server also followed hints, but only from a member that it still reached.

**Fix.** Routers, data servers and a watching balancer keep one request open with some member, which answers when the members' URLs change
(`internal/netx/moved`). Requests for a member that has left go to one that has joined since. That is done in the HTTP client, so the feed's
and the holder's state machines keep their fixed lists.

A URL that no member was ever seen to have, such as a proxy's, is left alone. Nor is one of the first members ever a successor: it may be reached already
under another name, and a server's second link to a member ends its first.

**Tests.** `TestRoutersAndServersFollowTheStoreOnceItsFirstMembersHaveGone` and `TestRequestsForAMemberThatLeftGoToOneThatJoined`.

**Cost.** One more connection from each node to one member, and a request every 10 s. Nothing is saved, so `--stores` must still be right at the next start.
A program that uses `feed` or `client.Holder` directly chooses its own HTTP client and URLs, and does not follow.
