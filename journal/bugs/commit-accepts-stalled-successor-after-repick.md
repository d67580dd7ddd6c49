# A commit accepted a stalled successor once the store picked again

**Found by** an independent, model-run test of streams.

**How it showed.** A commit left its successor's server to the store. While it waited, that server was drained, and the store picked another, a minute behind. The commit got 200.

**Cause.** The second load had a second ticket, which alone knew how far the replica had to be. The commit asked the first ticket. Also, a load that was ordered with no such goal never gained one.

**Fix.** `pending` asks the ticket that last ordered each growing replica, and orders one again if a later head changes what it stands in for.

**Test.** `TestAStandInIsHeldToItsGoalWhicheverTicketOrderedIt`.

**Cost.** A map entry for each growing load.
