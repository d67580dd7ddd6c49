# Two of the chart's steps failed with SQL servers

**Found by** an independent, model-run test of the chart.

**How it showed.** To retire a server before lowering `server.replicas` got 400. After a fresh start, servers exited at every start.

**Cause.** The manual was wrong. A running server cannot be retired, and a server refuses another store's volume.

**Fix.** It now says to retire a server once it has stopped, and to delete the servers' claims too.

**Test.** None in the suite. The tester's control takes these very steps, and passes.

**Cost.** None.
