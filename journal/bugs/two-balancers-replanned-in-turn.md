# Two balancers replanned in turn

**What happened.** In about one run of 40 of one seeded story, two balancers moved a shard back and forth for ever.

**Cause.** A balancer chooses its shards' servers again after so many edits that go against them. Both counted to the same number, a round apart.
One always saw the new server with under half of the shard, and the other with over half, so they never chose alike. A change to levelling led that story there.

**Fix.** Each waits for up to 31 more edits, by chance. That story then passed 300 runs of 300.
