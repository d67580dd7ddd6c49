# A restore asked by plain HTTP after TLS was switched on

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A backup from before TLS named each router by `http://`. The router gave that a 400, so the restore was refused, and advised the `--tls-dir` that it had been given.

**Cause.** Remembered URLs were used as they stood.

**Fix.** A router or a server that gives plain HTTP a 400 is asked by `https://`, and only once if that URL was given too.

**Not chosen.** Always using the command's own scheme. Routers are left running during a restore, and may not have switched yet.

**Test.** `TestARouterThatHasSwitchedTLSOnIsAskedOnceByIt`, in `internal/store/backup`.

**Cost.** Two more requests to each such node.
