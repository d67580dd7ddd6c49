# The lab blamed the store for a segment with no range

**Found by** an independent, model-run tester.

**How it showed.** `lab run` reported `durable` violations when such a segment inherited a hot partition's extra replicas.

**Cause.** The store takes an absent start for the end of time, since every query reads that segment. The checker took it for the beginning, so it found no donor.

**Fix.** The checker takes it as the store does, and the servers' page states the rule.

**Test.** `TestNewDataWithNoRangeMayInheritAnySegmentsServers`.
