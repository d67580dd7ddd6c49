# Picks left out a restarting server, so a rolling restart failed queries

**Found by** a model that tested as a user, on real processes. The release 31564537 has it.

**How it showed.** Four servers were restarted in turn beside a writer that named none. A `strict_groups` table refused 14 of 501 queries as `split_partition`.
With two SQL servers and `sync --watch`, up to 3 of about 170 statements got `no_online_replica` for new files.

**Cause.** The store picked only running servers. So the stopped one awaited nothing and was ready at once, and the next to stop had the only whole partition, or the only copy.

**Fix.** Running servers are picked as before. A stopped or unheard one is [listed as well](../../internal/store/servers/README.md#picking-a-new-segments-servers) wherever none of them makes up for it:
in its strict partition, its required zone, or a table with too few servers.

**Not chosen.** To list it in a running server's place, as an unheard one was, leaves a confirmed copy fewer. `Table.Holders` cannot say whose a partition is, since a server drops out of it with
the first segment that it misses. So the picker takes those that list both the oldest and the newest segment.

**A wrong guess.** This was taken for the only cause of the SQL servers' refusals. [A failed load](server-is-ready-after-a-failed-load.md) was another.
The first fix also made up a number with unheard servers, which failed `TestAServerThatOnlyRoutersReachAnswersAndConfirmsNothing`. Only stopped ones do so now.

**Test.** `picks_away.txt` in `internal/store/ops`.

**Cost.** The server that stood in keeps an extra copy, which later segments inherit, until a balancer takes it back or 256 have. A dead server gains offline replicas until it is retired or declared `down`.

**Streams** needed [another fix](a-commit-left-out-a-restarting-server.md). To list a stopped server on growing segments [barred commits](dead-server-bars-a-lagging-streams-commits.md), and was undone.
