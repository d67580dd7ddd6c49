# The lab blames the product for its own probes

**Found by** an independent, model-run tester.

**How it shows.** The latest query of a drill is fatal or costly, and routers are idle. The lab's probes repeat it, and the drill reports their dead workers or 429s as the product's fault.

**Cause.** A probe is the latest query, sent again to any router that has not answered for 10 ms.

**Not fixed.** Probes could use a cheap query of the same table. That was not tried.

**Test.** `TestAProbeCanBeToldFromTheWorkloadsQuery`, which is expected to fail.
