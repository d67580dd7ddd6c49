# A server without `--engine` took real data, as a stub

**Found by** an independent, model-run tester.

**How it showed.** A new server was started without `--engine`. The balancer moved five of ten segments to it, their real copies were unloaded, and complete answers counted 500 of 1,000 rows.

**Cause.** The stub is the command's default, and confirms every load. It refused an engine's folder, but a new machine's is empty. The store could not tell a stub from an engine.

**Fix.** A server says what is behind it as it links. The store records the fact `had-engine` in the version that first counts an engine as up. From then on it turns away each stub that lacks `--stub`, also one that is linked already.
The lab asks for its stubs through the environment. To require the flag of every stub would have broken each cluster of stubs alone.

**Tests.** `TestAStubThatNobodyAskedForIsKeptFromRealEngines`.

**Cost.** A stub that is meant to run beside engines needs `--stub`. The guard holds once the members, the stub and one engine are of this build.
