# A router whose connections went dead answered without a due change

**Found by** an independent, model-run test of the router.

**How it showed.** A proxy stopped passing bytes on a router's open connections to the store, as a firewall does that forgets its flows. New connections worked.
The router gave complete, unmarked answers without a change for up to 2.6 s after its acknowledgement, at a round trip of 100 ms.

**Cause.** The router counted as cut off, and so gave up its lease, after 1.5 s of silence. It first tried a new connection after 2 s.

**Fix.** After 700 ms with no proof and none of the log, it asks each silent member over a second session, as it does behind a backlog. A proof there is contact,
so the lease holds queries until the first sessions have been opened afresh and have brought the change.

Hanging up sooner would bring the change sooner. But on a slow link a second's silence is ordinary, and each hang-up throws away the part of a frame that has come.

**Test.** `TestAFollowerWhoseConnectionsAreForgottenOffersNoViewThatLacksADueChange` in `feed`.

**Cost.** If a change was missed, queries wait from 2 s until the new session brings it, which takes about four round trips more. A store that falls silent gets one more dial for each router and member, or a few if they are refused.
