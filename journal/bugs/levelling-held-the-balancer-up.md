# Levelling held the balancer up for 38 s

Found by a profile of 3,000 simulated servers. We had put the balancer's CPU time down to following the load.

**How it showed.** The balancer needed 2.2 s for each of its first 21 s. Levelling took 38 s of that, and no heat is answered meanwhile.

**Cause.** It chose up to 100,000 moves at once, and priced every light server for each.

**Fix.** It tries the table's own servers, and then the emptiest of each zone until none can be cheaper. It chooses 30,000 moves at once. In the first 41 s, levelling now takes 2.3 s.

**Test.** None holds it to a time. `choice outage --own-time` shows it, as [Answering a rise](../answering-a-rise.md) describes.
