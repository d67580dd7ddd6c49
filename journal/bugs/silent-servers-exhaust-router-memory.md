# Silent servers exhausted a router's memory

Found by an independent, model-run test of limits and bad input. With 600 servers silent, a router passed the 1,280 MiB that the manual sizes it for
in 8 s, with 1 MiB charged to `--query-memory`.

**Cause.** A query was charged for its payload and ids. But each request keeps two records until the query ends, and each retry a plan of over 2 kB.
Decoded keys were charged only as the bytes of the body.

**Fix.** A running query is charged for those records and plans as they grow, and for its decoded lists. Charging their exact sizes was not enough:
the router still reached 1,291 MiB with 383 charged. The lists grow by doubling, frames wait for servers that do not read, and each idle job kept the
room of its widest query. With those counted or let go, it stayed under 870 MiB.

**Test.** `TestWhatAWaitingQueryKeepsCountsAgainstTheMemory` in `test/router`.

**Cost.** On the path of queries: one of more than about 30 requests takes from `--query-memory`, about 1 kB for each, and one of more than 256
allocates its lists afresh.
