# A move emptied a required zone while the replica's server restarted

**Found by** a model that tested as a user. The release a98e576 has it.

**How it showed.** Under `require_zone=local`, a move took zone a's only replica to zone b without `force`, while its server was stopped. With every server up again, zone a's router refused the table.

**Cause.** The rule protected only the zones that could read the segment at that moment.

**Fix.** A zone or tier whose replica is online on a stopped server must keep a replica listed, online or awaited. A server that an operator has declared `down` does not count. The rule is part of `Stake.Loss`, so it holds for
`put`, `move`, `replicas`, imports and reverts. The balancer asks it too. It still adds replacements for a lost server's replicas, and leaves a zone's last one listed beside them.

**Not chosen.** Counting the stopped server as up would demand a usable replica in its zone, and refuse every `put` during a restart. Holding successors to the rule would stop a stream whose servers the store picks.

**Tests.** `down_zone.txt` in `internal/store/ops`, and `TestALostServersReplicasAreReplacedAndItsZoneKeepsOne`.

**Cost.** While all of a zone's servers are down, new content for one of its segments must name one of them, or needs `force`.

**Two more of its kind** were left open at first. A model showed both on real processes.

- A replica that was only awaited did not hold its zone (`TestAMoveLeavesAZoneItsAwaitedReplica`). It now does, against the balancer too. If its load can never succeed, give the zone another server, or declare that one `down`.
- Under `strict_groups`, moves could spread a stopped server's partition over several servers of its zone (`TestAMoveLeavesAZoneItsWholePartitionOnAStoppedServer`). Counting that server for every change would refuse new segments
  that it cannot load yet. So only moves are judged a second time, as if every server ran and had loaded its replicas. A server that already awaits a part of the partition is not whole, and holds nothing.
